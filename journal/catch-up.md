# Catching up on deltas while new nodes arrive

**Question.** An emptied server copies each shard's checkpoint, and then fetches the shard's whole delta history from a peer.
Only loads with 12% merging edges had been tried, and new nodes make the most deltas.

**On loopback it converged.** Three servers on 6 busy cores ran `bench --profile new-nodes --saturate --batch 1000`, at about 260,000
new nodes a second. A server that was emptied at about 7 million nodes was ready after 46 s, at 18 million. With keys of 256 bytes
it took 20 s, at 2 million nodes.

**But that was luck.** A replica had one fetch of 256 KiB in flight, so its rate was bound by the round trip, while the other two
replicas commit without it. In the simulation, with a round trip of 80 ms and 4 MB/s of new keys, it gained 72 versions while the
cluster made 100, and never became ready. Its Raft logs had caught up, because they allow 2 MiB in flight.

| Option | Verdict |
| --- | --- |
| Several fetches in flight | The replica does not know at which version an answer will end |
| Always 2 MiB | Each answer would hold the receiver's loop and the link eight times as long, also at low load |
| **256 KiB plus twice the bytes that the peer has applied since its last answer, up to 2 MiB** | Chosen. The gap shrinks in every round trip, and no message changes. |

The same replica is now ready within 2 s. `CatchUpTest` has that case.

A replica still cannot catch up on more than 2 MiB in a round trip, which is also the limit of its log. Two replicas that fetch
from one peer share its allowance. The root's backlog keeps the fixed size: a replica that falls out of it turns to a peer.

## A limit that follows the follower

With [shipping](local-log.md), a new edge is in a log three times, so the load of `CatchUpTest` grew from about 8 to 16 MB/s. A leader
with a lagging follower appended at most 10 MB/s, and so refused writes that 0.5.0 had accepted.

| Option | Writes until the server is ready | Refused |
| --- | --- | --- |
| 10 MB/s | 1,021 | 49 |
| 20 MB/s | Not ready after 1,300 | 0 |
| **Three quarters of the follower's rate, at least 10 MB/s, with the pacing corrected** | 655 | 0 |

A higher constant also gives up convergence for every follower between the two rates. So each response now has the bytes that
the follower has applied, which earn the leader credit. The pacing of archived entries had counted from each response instead of its
request, so it waited for the pace *and* the round trip. By calculation that allowed 20 MB/s at 80 ms instead of 32 MiB/s. The two changes were measured only
together, in the simulation. While a follower downloads a checkpoint it applies nothing, so the limit is still 10 MB/s then.
