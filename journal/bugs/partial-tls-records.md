# Partial TLS records took native memory without a bound

**Found by** a model-run review of the fix for unfinished request heads.

**Symptom.** 12,000 connections without a token each sent 16 KB of one TLS record. The server's resident memory rose by 480 MiB, which is
more than a server with the minimum memory has beside its heap.

**Cause.** `ClientBuffers` measured only decrypted input.

**Fix.** `TlsInput` follows the record boundaries. An unfinished record, and the records of an unfinished handshake, count twice towards
the same limits. The same run now adds 114 MiB at a heap of 700 MiB. Idle connections are still bounded only by their number.

**Cost.** While the buffers are above their limit, a client that stalls inside a record is closed too.

**Test.** `ClientBuffersTest.closesConnectionsWithUnfinishedTlsRecordsAboveTheLimit`
