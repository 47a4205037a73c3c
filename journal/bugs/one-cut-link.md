# One cut link stopped a shard's writes, a load or a replica move

**Found by** independent model-run tests of client histories and of recovery.

**Symptom.** With the link between a shard's leader and the root's leader cut, every write to that shard got a 503 on every server,
indefinitely. A cut between a load's coordinator and a shard's leader blocked that load and all later operations. A gateway that was cut
from a shard's leader reported a lost majority, and a follower or learner that was cut from its leader fell behind for good.

**Cause.** Every role sent only on the direct link. Each leader kept its majority, so no election started.

**Fix.** `FrameRouter`, below all roles, sends a peer's frames through a third server while the direct link is silent. Moving
leadership was rejected: it needs a rule for each pair of roles, and cannot help a gateway, a coordinator or a learner.

**Cost.** Each hop is authenticated, but the destination takes the intermediary's word for the origin. Members already trusted each
other with forwarded commands and entries. A healthy link needs one more frame in 100 ms at most, and only if its traffic goes one
way. A server that sends to a dead peer probes it through two others, slowing to once a second.

**Tests.** `CutLinkTest` cuts every link in each direction and in both; `FrameRouterTest`. The other scripted tests, and a third of the
seeds, lose all frames for intermediaries, so their partial partitions still reach Raft and the roles.
