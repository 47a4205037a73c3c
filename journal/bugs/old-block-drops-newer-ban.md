# An older export's ended block dropped a newer ban

- **Found by** an independent model-run test.
- **Symptom.** One run with two exports skipped the ban and the edges of a node that had been unblocked between them, with exit code 0.
- **Cause.** The blocks of all files were applied first, and compared only with the cluster's keys. With `--bulk` and no ban they were applied after the edges.
- **Fix.** `EndedBlocks` drops each block whose node has a record with a later version. A later run cannot tell an older export's block from an erasure, so it
  exits with 1 if it skips records in a cluster that was restored from an older export.
- **Cost.** One more pass over exports of several versions. Two merges in separate runs still depend on their order, and list what they skip.
- **Tests.** `IncrementIT.newerOfBlockAndRecordWinsInOneRunAndLaterRunReportsLoss`.
