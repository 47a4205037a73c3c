# `add-server --resume` ignored `--data-directory` and the host

- **Found by** a lead from an independent model-run test.
- **Symptom.** The command exited with 0, and the configuration kept its data directory.
- **Cause.** Only a repetition without `--resume` read those arguments.
- **Fix.** An unfinished addition takes the new data directory. A finished one may have data, so it refuses another. A host or zone that differs from the configuration is refused too.
- **Cost.** None.
- **Test.** `DeploymentIT.appliesOrRefusesArgumentsOfResumedAddition`
