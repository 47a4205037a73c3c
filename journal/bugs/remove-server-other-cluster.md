# `remove-server` changed whichever cluster answered at the address

**Found by** an independent model-run test of membership changes.

**Symptom.** With the directory of a stopped cluster, it removed a server of another cluster on the same ports, and retired
the configuration of a member.

**Cause.** Neither it nor `add-server` compared the directory's `clusterId` with the answering cluster's.

**Fix.** Both bind their client to the directory's id, which the server checks on every request.

**Test.** `LocalClusterIT.changesNoServerOfAnotherClusterAtTheSameAddress`
