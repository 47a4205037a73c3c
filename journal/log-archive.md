# Sending a returning replica what it missed

## Problem

Replicas merge their runs independently, so no file of a peer's checkpoint has a name that a returning replica knows. A server
that had missed 3% of the edges wrote 8.2 GB, and grew from 6.1 to 13.1 GB because it kept its old files meanwhile.

## Options

Only the chosen one was built. The figures for the others are calculated, for a server that misses 20% of the edges.

| Option | Verdict |
| --- | --- |
| Scan the peer's store for the edges after a version | No additional disk, but it covers only edges. A shard's log also has bans, staged edges and label chunks. |
| Keep the write-ahead log's segments | They mix all groups and are padded to 4 KiB. At 55 B an edge, against 14 B in the store, they would add 79%. |
| A compressed archive on each replica, pushed by the leader | About 25 B an edge, so 36% |
| **The same, striped over the remaining replicas and pulled** | Chosen: 20%. The peers send frames as they are stored, and the leader's loop does nothing. |

Striping makes catch-up depend on both peers, so a small archive is not striped. The budget is a quarter of the checkpoint.
It overflows at about 27% missed edges, where the whole checkpoint is about as large as the missed log.

A whole checkpoint replaces the old one instead of joining it. One shard at a time would still peak at 1.33 times with three shards
on a server, and at 2 with one. The replica without its state is in a state that already existed, that of a damaged checkpoint, so no
rule of verification changed.

## What failed

- A stripe's owner first had to have reported the stripe as stored. With checkpoints every 130 ms the reports were always too
  old, both peers kept everything, and both overflowed. An owner now only has to keep up.
- A response first covered one file. With small files and a round trip of 200 ms the replica never caught up.
- The leader first pushed what it still had in memory: 79 B for each edge after a short outage, against 34 B when pulled.

## Results

`DURATION=10 REST_SECONDS=10 bin/benchmark-storage local DIR 25000000`: three servers on one busy host, one run. Both peers' archives
served the long outage, and one peer restarted during it. A replica has 25.5 B on disk for each edge, labels included.

| Missed | Received for each missed edge | Against its disk | Peak disk | Without the write-ahead log |
| --- | --- | --- | --- | --- |
| 0.1% | 33.9 B | 1.33 | 1.28 | 1.03 |
| 20% | 29.5 B | 1.16 | 1.07 | 1.10 |

The 1.28 is the size before the restart against that after it: a start deletes the log's spare segments.

Linking, syncing and deleting a checkpoint's directory took 2 to 5 ms for 60 files and 21 ms for 500, whatever their size.

## Latency during a rebuild

A rebuilding server was avoided only during its warm-up. Afterwards it got lookups and leadership while its loop still applied the
other shards' history. In two rebuilds of a server of four, the slowest seconds came after the warm-up. So the warm-up now lasts until the
catch-up ends (`CatchUpGate`), and transfers are limited to 32 MiB/s for each replica (`TransferPacer`).

**Neither gain has been measured.** The host's load average was 27 to 68 on 32 cores, and the p99 before a rebuild varied from 18 to 77 ms.
The p99 in a rebuild was 1.7 and 5.0 times that before it without the gate, and 2.3 and 2.2 times with it. The run above had 1.8. All servers shared
one disk there, and the fetch of the delta history was not yet paced. [Later runs](rebuild-latency.md) had pinned cores.
