# A root without versions said that there is nothing to export

- **Found by** an independent model-run test of restores and salvages.
- **Symptom.** All replicas of the root had lost their disks. The refusal said that there is nothing to export, although a salvage at version 0 returned all 1,000 edges.
- **Cause.** `RootAudit` considered only exact exports.
- **Fix.** The refusal advises a salvage of each shard at `version=0`.
- **Cost.** None.
- **Test.** `ForcedVerificationTest.advisesSalvageIfRootHasNoVersion`.
