# A load's edges were served before its bans

- **Found by** an independent model-run test of the documented limits.
- **Symptom.** After `import --bulk bans.csv edges.csv`, cards of banned accounts had `bannedCount` 0 until the command had written
  the bans, and for good if it was killed. The operation was `done`.
- **Cause.** The bans stayed in the loader's memory until after the switch.
- **Fix.** A part ends with `pendingBans`. Its loader waits until all parts are finished, so bad input anywhere still leaves nothing,
  writes the bans, and ends the part again. The root starts the labeling only when no part has pending bans. Unbans follow the
  switch, based on a version from before the load's bans.
- **Alternative.** Bans inside the switch would also vanish with a load that fails late. They would need hidden records in each shard's
  ban decisions, ordered against its ban queue. An early ban errs on the safe side, and uses the path that every ban takes.
- **Cost.** A load that fails after its upload keeps its bans, and its error says so. Banned nodes exist before the switch, which
  links them like other existing components. The operation table has format 2, and the root's log two new entry types.
- **Tests.** `BulkImportClusterTest.writesBansAfterEveryUploadAndBeforeTheEdgesAppear`,
  `UploadTest.showsNoEdgeOfALoadWhoseLoaderDiesWithPendingBans`, `OperationTableTest`.
