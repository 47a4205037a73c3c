# Concurrent batches of a load all timed out, for good

**Found by** a model-run test of loads at the documented limits.

**Symptom.** 16 clients repeated batches of 4 MiB against three servers with 192 shards and the minimum heap, on a busy host. After the
first 15 s no batch succeeded: 210 got a 504 or a 503 in 75 s.

**Cause.** Admission bounded memory, not time. The admitted batches shared the shards' throughput, all reached their timeout nearly
complete, and started over.

**Fix.** Each gateway limits the number of running batches. A failure halves the limit, a success within three quarters of the timeout
adds 1, and the excess gets a 429 before any work. The same run now stages 13 to 21 batches in every 15 s.

**Cost.** After a fault, a load regains its concurrency gradually. Some batches still time out while the limit is probed, and a batch that
exceeds its timeout alone needs a larger `timeoutMillis`.

**Test.** `UploadTest.finishesConcurrentBatchesThatTogetherExceedTheirTimeout`
