# Server states and automatic replacement

## The problem

No server knew whether another was alive unless they shared a group. The console stayed green beside a hung server, and a
dead server's shards ran on two replicas until an operator removed it. Free disk space had to reach the root too.

## Reports and the summary

| Option | Cost with 1,000 servers | Verdict |
| --- | --- | --- |
| Every server pings every other twice a second | 2 million frames/s (computed) | No |
| Every server reports straight to the root's leader | 2,000 frames/s and 1,000 connections on the leader (computed) | It undoes the relays |
| Reports and summaries share the frames that renew a subscription | No frame of their own. The leader gets 64 messages/s (computed). | Chosen |

The summary lists only exceptions, so it is a few bytes in a healthy cluster. A new fact about a server is a field of
`Report`, and what the root concludes from it a field of `Summary`.

The monitor is separate from `RootLeader`, because the states matter most when the root has no leader. Servers that do not
hear the root subscribe to all of its replicas, and a replica that hears from most servers then makes the summary.

Three rules keep a change of leader from giving a false state. A summary carries each silence's duration, and the next
leader continues from it. A leader without a recent summary waits 1.5 s before its first. A leader that was paused starts
over in the same way. `ServerStateTest` checks every 100 ms that no live server is ever called down.

## Replacement

A replaced server stays in the placement without replicas. Marking it as leaving would make peers refuse it for good, and a
new list would change the stored placement. Giving it its share back is the ordinary rebalancing, once it reports the
current epoch: with an older one it may still hold the replicas that it lost.

A replacement moves only the dead server's replicas. A full rebalancing could choose other dead servers as targets, as in
the loss of a zone. A move that waits for a dead server does not count for "one at a time", or it would block all later
replacements. The set of servers that are up must be stable for a tenth of the delay, so that the last server to start after
an outage is not replaced at once.

With a delay of 3.5 s, 400 simulation seeds made 71 replacements in 47 seeds.
