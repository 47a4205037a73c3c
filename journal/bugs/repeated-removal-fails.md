# A repeated `remove-server` failed if it had only the removed server's URL

- **Found by** a lead from an independent model-run test.
- **Symptom.** The repetition exited with 1, so after an interruption it did not retire the server's configuration.
- **Cause.** The command began with a status call, which a removed server refuses.
- **Fix.** The refusal `server ID was removed from the cluster` with the command's id proves that the removal has finished, so the command continues with its directory.
- **Cost.** None.
- **Test.** `LocalClusterIT.refusesRemovedServersWhetherLiveOrDown`
