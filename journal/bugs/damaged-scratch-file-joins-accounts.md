# A damaged scratch file of a bulk load joined unrelated accounts

- **Found by** an independent model-run test of the core.
- **Symptom.** One bit was inverted on one server's device while a load spilled. All replicas then served two unrelated groups as one.
- **Cause.** `PairQueue` read its pages from a mapped file without a checksum. One replica of each shard computes the labels, and the log copies them.
- **Fix.** A full page gets a checksum before it is copied to the file, and is copied back and verified before its first pair is used. A mismatch or an
  I/O error ends the attempt, and the next one avoids that server. No other data of the graph is in a mapped file.
- **Cost.** Up to 32 KiB for each worker, and two copies and hashes of each page.
- **Test.** `PairQueueTest.failsAttemptBeforeReturningPairOfDamagedPage`.
