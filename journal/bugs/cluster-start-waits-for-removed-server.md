# `cluster start` waited for a removed server

**Found by** an independent model-run test of these fixes.

**Symptom.** After `remove-server` without `--directory`, the command timed out.

**Cause.** It [waits for every server](cluster-start-unready-server.md) of the directory, and a removed one never becomes
ready.

**Fix.** A server that says that it was removed is left out, also from the count.

**Test.** `LocalClusterIT.refusesRemovedServersWhetherLiveOrDown`
