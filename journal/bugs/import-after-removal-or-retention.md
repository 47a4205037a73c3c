# import assumed that loads stay and that versions stay readable

- **Found by** an independent model-run test.
- **Symptoms.** After its undo, a named bulk load printed "imported N edges" and stored nothing. After a retention, a checkpoint never resumed, and a file whose load had once failed could not be loaded.
  By the same cause, a retention would have stopped any running import of bans and edges.
- **Causes.** A finished part is not uploaded again, whatever has happened since. `Stitchgraph-Required-Version`, the checkpoint's probe and the bans' `basedOnVersion` took a 410 for a failure.
- **Fix.** The rerun of a load that is done writes its bans, and then fails if a removal of edges has followed the load. A first fix refused it before the bans, after any removal, so that a killed run could not be finished. Uploading it again was rejected, because a retried job would bring back what an operator has removed.
  After a removal, the samples of a checkpoint must be edges, because nodes in the giant stay connected without them.
  A required version that a retention has passed is accepted, unless it lies in a gap. Bans and unbans whose version has expired yield to every opposite state, and are reported. Version 0 would do that too, but expires with the first retention.
- **Test.** `BulkImportClusterTest.refusesTheNameOfAnUndoneLoad`, `resumesNoCheckpointWhoseEdgesWereRemovedFromAConnectedComponent`, `loadsRowsOfFailedLoadAfterRetention` and `acceptsRequiredVersionAndResumesCheckpointAfterRetention`.
