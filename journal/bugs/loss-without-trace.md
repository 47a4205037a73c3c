# Losses that leave no trace

**Found by** a model-run review of the documented limits. **Open:** no fix is possible from inside the cluster.

Each case ends in states that a harmless fault also produces, and in which service is promised. A server decides from its state and its
messages alone, so it must act alike in both.

| Case | The harmless twin | Test, expected to fail |
| --- | --- | --- |
| Two old disks on rebooted machines, beside one that missed the write | A power loss before the write | `RestoredDisksTest.refusesWhenTwoOldDisksMeetLaggingOne` |
| The audit passes while the only server with the lost writes is down | A power loss that leaves one server dead | The same, since that server adds no evidence |
| A snapshot with memory is resumed, the leader is dead, and the third replica missed the write | The leader died before the write | `DiskVerificationTest.waitsAfterRollbackOfDiskTogetherWithMemory` |
| The only survivor of a forced verification missed the write | The other disks were lost before the write | `ForcedVerificationTest.suspendsWhenOnlySurvivorMissedWrites` |

Two processes with one id are the third case if one is a clone with memory, and each reaches another peer. A copy that boots has no marker, so it
claims a new generation before it votes, and the peers then tell the first process that its disk is outdated.

| Considered | Verdict |
| --- | --- |
| The audit waits for every server | One dead machine would stop the cluster after each power loss, and the first case would remain |
| A replica verifies itself again after each broken connection, which a resumed snapshot always has | A leader's crash breaks connections too, so three replicas would no longer survive one failure |
| Peers remember each replica's acknowledged index | The peer that remembers it has the entries, and already prevents the loss while it is reachable |
| A counter outside the cluster, or the hypervisor's generation id | It would work, but needs a service or a device that a deployment does not have |

**What was fixed** is the damage after such a loss. A server that returns with the lost writes is `diverged` and keeps its files: it
is no longer [deleted](late-server-deletes-restored-shards.md) or [overwritten](checkpoint-overwrites-committed-entries.md), and cannot disturb the others.
