# Concurrent exports were admitted, and then lost their connections

**Found by** two independent model-run tests, of limits and of exports.

**Symptom.** Of 40 concurrent exports of 40,000 bans with long notes, most ended without their last line. Our own test of 1,000 concurrent payments, each with 16 searches from nodes of 200 long keys, made 807 writes fail with a 503.

**Cause.** Nothing bounded the bytes of the responses in flight to a gateway. A chunk of ban changes took 1.6 MB and a long step of two event loops, and each slow one was hedged to the other replicas.
Calls to the shards or the root then made no progress for 2 s.

**Fix.** A gateway starts scans and reads of neighborhoods within a window of expected bytes (`ResponseWindow`), and a slice of ban changes has at most 256.

The window alone ended the 503s of the writes, but 26 of 40 exports still failed. Hedging large scans later did not help either, and was dropped. With the small slices all 40 finish, in 19 s.

**Cost.** A multiplication and a comparison for each call of a search. An export takes eight times as many calls for its bans.

**Test.** `ResponseWindowTest`, `ReadOverloadTest.exportsBansInSmallChunks`
