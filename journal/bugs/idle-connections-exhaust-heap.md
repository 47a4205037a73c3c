# Idle HTTP/2 connections exhausted a small heap

**Found by** a model-run test of the suspicion that idle gRPC streams are in no memory budget.

**Symptom.** 9,400 connections, each with three idle streams and a full header table, took 309 MiB of a 320 MiB heap, and a write got no response in 10 s.

**Cause.** `ClientBuffers` leaves a connection's fixed state, up to 34 KiB, to the connection limit, which ignored the heap.

**Fix.** A server admits one HTTP/2 connection for each 128 KiB of heap. With that count the same run kept 2,560 connections in 96 MiB.

**Cost.** 16,384 HTTP/2 connections need a heap of 2 GiB. With 1 GiB the limit is 8,192.

**Test.** `ClientBuffersTest.refusesHttp2ConnectionsAboveTheirOwnLimit`
