# A large write beside a removal returned a version that lacked some of its items

**Found by** two independent model-run tests, of histories and of removals. The refusal was a lead of a review.

**Symptom.** A write of over 1,000 edges got a 200 whose version lacked an edge of an early slice, and its stale search returned a path over that edge. `/v1/nodes` could lack a node in the same way,
also without slices. And a write that was refused halfway, because an increment had ended, got a 409, which says that nothing is stored.

**Cause.** Only the parts within one slice of edges were tested for a removal between them. A refusal did not know about the earlier parts of its request.

**Fix.** One rule, `RecentChanges.mayHaveRemoval`, now covers parts and slices of edges and nodes: if a removal may lie between the first item's version and the last, the write stores its items again.
A sliced write keeps its due times when it starts again, so from half of its timeout on it is one slice, and frequent removals cannot starve it.

Bans are not repeated. A request takes effect at most once for each node, at a version up to the returned one, and an overlapping removal is ordered after it like an unban.

Once a part of a write may be stored, the codes that promise the opposite (400, 409 and 410) become a 503 with the same reason (`Request.markPossiblyStored`).

**Cost.** A payment sets one flag. A sliced write, or one of nodes, waits until the root's stream has its version, which normally arrives with the answer. A removal makes the large writes that span it repeat their earlier slices.

**Test.** `SplitTest.storesEarlierSlicesOfWriteAgainIfRemovalPrecedesItsLastSlice`, and `LargeWriteTest` for nodes and refusals.
