# Unread gRPC responses exhausted the heap

**Found by** an independent model-run test of requests.

**Symptom.** 14 connections with 100 streams each, which granted no window for responses, ended a server. One such connection
made other checks get a 429.

**Cause.** Only each stream was bounded. A call that admission refused still queued an error response.

**Fix.** Unsent responses and paused input count in [`ClientBuffers`](request-heads.md), whose soft limit leaves half of
the small requests' memory to other clients. The connection's window now covers all 100 streams: with a window for four,
three paused streams stopped the others.

**Test.** `ClientBuffersTest.closesStreamsThatDoNotReadTheirResponses`,
`GrpcStreamTest.servesStreamBesideUnreadStreamsOfItsConnection`
