# Unfinished request heads exhausted the heap

**Found by** an independent model-run test of requests.

**Symptom.** 5,000 connections without a token, each with an unfinished head of 3,200 short fields, ended a server with a 1
GiB heap.

**Cause.** Admission first saw a request when its head was complete. A decoded field takes about 128 bytes, so a 16 KiB head
took 400 KiB, and even the raw heads of 16,384 connections exceed the smallest heap.

**Fix.** A head has at most 256 fields. `ClientBuffers` measures each connection after every read and flush: undecoded input,
the head, the decoder's line buffer, a partial small body, the socket's queue, and for HTTP/2 partial frames, header blocks
and streams. Refusing new requests at a limit would have let slow clients exclude everybody else, so above the limit it
closes the connections with the largest product of bytes and waiting time. It also counts [partial TLS records](partial-tls-records.md).

**Test.** `ClientBuffersTest.refusesTooManyHeaderFieldsBeforeTheHeadEnds`, `refusesUnfinishedHeadsAboveTheLimit` and
`leavesMemoryForChecksBesideUnfinishedSmallBodies`
