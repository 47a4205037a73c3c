# Service does not follow a group's majority exactly

**Found by** a model-run review of the documented limits. **Open.** None of these loses a write or gives a wrong answer.
`AvailabilityLimitsTest` has an expected failure for each. The verdicts are reasoned; no alternative was built.

**Reads for 2 s after a majority is lost.** A replica answers at a version that it has applied, so the answer is exact and whole,
and a repeated edge is already on a majority's disks. A replica learns of a silent loss only by a timeout. A shorter one would refuse
reads in every pause of a peer. The only exact rule is a round trip to a majority of each needed shard in each read. That would make
every read, stale and pinned ones too, depend on the slower of two more servers, and would change no answer.

**A root of three stops after one reboot beside one dead server.** Call the rebooted server A, the survivor B and the dead one C.
B's view is the same in a second history: B is cut off, A and C elect a leader and acknowledge a write, C dies, and A reboots with a
copy of its disk from before that write. A's disk is the same in both too. Resuming would lose the write, so no rule can resume
in the first history and keep the promise about one old disk. Shards escape this because the root is their
[witness](../root-witness.md). Five machines, or a forced verification, are the ways out.

**No server reaches both a shard's leader and the root's.** A route has [one intermediary](one-cut-link.md), which covers any
single cut link. The test cuts twelve. Longer routes need a routing protocol with cycle prevention below every role.
