# A relay's heartbeat made a lagging replica answer without acknowledged edges

**Found by** an independent model-run test of paused servers.

**Symptom.** After all members of a relay had been paused for 3 s, fresh listings and searches on a member lacked acknowledged edges. The cache of neighborhoods kept the
error, and a removal that was planned from it split a component that was still connected. It needs relays, so 49 servers by default.

**Cause.** The root's shipping status means "every shipment through this version is at or before the shard's cut *in the same update*". A relay kept the status of its last update,
but refreshed the cuts only while it had subscribers. Its heartbeat to a returning member paired the new status with an old cut, which the member's log had long reached.
A fallback relay did the same in its second turn, without any member being paused.

**Fix.** The relay keeps only the last update, and derives the heartbeat from it. The barrier takes a `Coverage`, which exists only if the cut is from the status's version or a later one. No format changes,
so the fix holds before the finalization.

The other users of the status do not pair it with a cut: the gateway's choice of a stale version, the markers and the requested version. The barrier of ban notes pairs a cut with the version in the same record. The edge version that a leader logs was never wrong,
because its entry follows every confirmed shipment in the log.

**Limit.** While a relay still runs 0.6.0, an upgraded member rejects its wrong heartbeat only if a version has passed since the old cut. Shipments advance a cut without a version, and nothing else in that release's
heartbeat dates it. Ignoring all heartbeats of such a relay would stop the reads of edges in an idle cluster. Relays have the lowest ids of their groups, so an upgrade in the order of the ids never has that case.

**Repair.** A restart empties the caches. `audit` finds a wrong split, and writing its edges again merges the parts ([operations](../../docs/operations.md#procedures)).

**Cost.** None for a write. A relay allocates a small map for each update and heartbeat.

**Test.** `RootLinkTest.sendsReturningMemberTheCutThatBelongsToTheShippingStatus` and `derivesNoCoverageFromAnOlderOrUnknownCut`. The seeds with relays now have both faults (`RelayFaults`).
On the unfixed code 3 of 201 such seeds fail, among them 311, 356 and 903. A first form of the faults, in which the logs lagged from the start of the pause, found nothing in 139: the barrier then stays on an earlier, right cut. The log must reach the old cut, and lag only after it.
