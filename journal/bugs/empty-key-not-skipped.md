# `skipPlaceholders` refused an empty key

- **Found by** a model's review of the commands, and then reproduced.
- **Symptom.** An edge with the target `" "` was skipped, while `""` made the whole request a 400, so the payment lost its check.
- **Cause.** The parser checked a key's length before the rule for placeholders ran.
- **Fix.** The empty key of an edge is skipped like a blank id, over HTTP and gRPC. Without `skipPlaceholders` it is refused as before.
- **Cost.** In gRPC, an edge that omits `source` or `target` is now skipped and listed too.
- **Tests.** `PlaceholderTest.skipsEdgesWithAMarkerAndStillChecks`, `GrpcStreamTest.answersEachCall`.

A related lead is refuted: load names and `requestId` are limited to 128 characters, as documented. An audit whose `requestId` has 128
two-byte characters starts, and one with 129 gets a 400.
