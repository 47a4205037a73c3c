# A reused requestId made an unblock done without effect

**Found by** an independent model-run review.

**Symptom.** An unblock of other nodes with the id of an earlier one returned that operation, as `done`. Imported blocks, and an audit of another version, did the same.

**Cause.** Only removals and retentions compared the request with that of the operation which they found.

**Fix.** The tag of a change of blocks has a hash of its request, as a removal's has, and a pinned audit compares its version. A mismatch is a 400. Twelve bits of the tag depend only on the id,
so a retry is not refused if a server of 0.6.0 has drawn a random tag for its first copy.

**Cost.** None. One in a million reused ids still goes unnoticed.

**Test.** `BlockTest.refusesRequestIdOfAnotherBlockUnblockOrAudit`
