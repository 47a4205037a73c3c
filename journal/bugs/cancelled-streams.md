# 201 cancelled gRPC streams closed their connection

**Found by** an independent model-run test of clients.

**Symptom.** After the 201st cancellation, the connection's other streams ended with `UNAVAILABLE`.

**Cause.** Netty's default allows 200 `RST_STREAM` frames in 30 s.

**Fix.** That limit is off. It guards servers whose work outlives a reset uncounted; here a started call keeps its
reservation until it ends.

**The same mistake.** A later independent model-run test found Netty's second limit, on resets that the server sends. Each frame in
flight on a refused stream gets one, so six busy streams closed a connection. That limit is off too, and Netty still bounds the queued
control frames (`Http2ResetTest`).

**Not changed.** The same test showed gRPC's C core resetting a stream before its `HEADERS`, when a deadline expires at that moment.
HTTP/2 requires a connection error for a reset of an idle stream, so the server stays as it is, and the manual names the case.

**Test.** `GrpcStreamTest.keepsConnectionAfterManyCancelledStreams`
