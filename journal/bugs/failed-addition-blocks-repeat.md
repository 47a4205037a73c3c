# A failed `add-server` blocked its repetition

**Found by** an independent model-run test of membership changes.

**Symptom.** `add-server` failed while the root had no majority. A repetition with another zone then failed with "two servers would use" the
host's port, and one with another `--data-directory` silently kept the first. In a local cluster, `cluster start` timed out on the server that
had never been registered.

**Cause.** A failed registration keeps its configuration, because it may have taken effect. Only a repetition with the same address and zone
recognized it, and everything else took it for a member.

**Fix.** `add-server` retires an unfinished addition whose port it needs, unless the cluster lists that server. Then it names `--resume`.
A repetition applies its `--data-directory`. A local `cluster start` does not wait for an unfinished addition.
An independent model-run test then made a retired registration commit late, so a later run restores the configuration of a listed server.
Its failed successor then shares its ports, so only a new server's ports are checked.

**Cost.** A retired addition uses up its id.

**Tests.** `DeploymentIT.repeatsFailedAdditionWithCorrectedArguments` and `finishesRetiredAdditionWhoseRegistrationTookEffectLate`, `LocalClusterIT.startsClusterAfterFailedAddition`.
