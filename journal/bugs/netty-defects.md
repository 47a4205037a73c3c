# Two defects of Netty 4.2.21

**Found by** a model-run reading of the release notes of Netty 4.2.22.

**Symptom.** Neither was reproduced: a race in the default allocator that lets a buffer grow over others, and unbounded
replies to TLS key updates that a client never reads.

**Cause.** Both are in the library.

**Fix.** Netty 4.2.22, in the servers and in the client. Replies that wait in a socket's queue also count in
[`ClientBuffers`](request-heads.md).

**Test.** None of its own: 260 million allocations had not shown the race.
