# One working gRPC stream kept a connection with unread streams open

**Found by** an independent model-run test of these fixes.

**Symptom.** 70 unread streams beside one working stream made other clients' payments get a 429 for 27 s.

**Cause.** Any completed write counted as progress of the whole connection.

**Fix.** A connection progresses only with the slowest of its streams that hold memory.

**Test.** `ClientBuffersTest.closesConnectionWithUnreadStreamAlthoughAnotherStreamProgresses`
