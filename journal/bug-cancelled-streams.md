# 201 cancelled gRPC streams closed their connection

**Found by** an independent model-run test of clients.

**Symptom.** After the 201st cancellation, the connection's other streams ended with `UNAVAILABLE`.

**Cause.** Netty's default allows 200 `RST_STREAM` frames in 30 s.

**Fix.** That limit is off. It guards servers whose work outlives a reset uncounted; here a started call keeps its
reservation until it ends.

**Test.** `GrpcStreamTest.keepsConnectionAfterManyCancelledStreams`
