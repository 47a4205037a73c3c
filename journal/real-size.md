# The real size

**Problem.** The largest graph had been 579 million nodes and 1.7 billion edges, against a target of 2 billion and 15 billion. A run of 200
machines is expensive, so it was rehearsed on 9 with the same data on each, and on 36.

All machines had 4 vCPUs and 16 GiB, and a round trip of 2 to 3 ms through a tunnel on their own cores. The graph is `GRAPH=real` of
`bin/scale-run`: 13% merging edges, no repeats, a giant of 22%, and keys of 24 bytes with a prefix and hexadecimal digits. Each figure is one run.

## The run

Commit f805404 ran on 200 servers and 24 clients. [docs/scaling.md](../docs/scaling.md) has the table. The load worked at the first attempt:

| Phase | Seconds |
| --- | --- |
| Upload, at 31 million edges/s | 490 |
| Labeling | 156 |
| Finding existing nodes | 21 |
| Staging labels | 115 |
| Catch-up, and the paused round | 0.5 and 0.2 |

That is 104,000 edges/s for each server with shards. The busiest worker took 1.45 times the mean time, and 1.01 times the traffic and the memory, which was 1.0 GB. Nothing spilled.

**The check's p99 misses 50 ms.** It was 70 ms over the first 5 minutes after the load, and 59 ms in 140 s after the audit. The mean steps on four servers with shards were 2.3 to 4.3 ms
for a lookup, 2.9 to 4.5 for the shard's commit, 21 to 27 from the append to its outcome, and 8 to 11 for a read version. The root's commit took 3.8 to 5.6. On one of them, the server used 0.69 cores, of which
the event loop 0.40, and the tunnel's two processes 0.87; 10% of the machine's time was stolen by its host. A server sends about 6,000 frames a second. So the size of the graph did not add to the
latency, and the bottleneck is still the one in [write-path.md](write-path.md): each of a payment's dozen hops queues behind the tunnel's work.

**The burst** was the closed loop of 240 requests of 1,000 edges, which took 118 ms at p50 and 1,388 at p99, with one server down. 0.3.0 had served 1.26 million edges/s on other machines. More
requests in flight were not tried, nor was it profiled. A batch needs a lookup and an append at nearly every shard, and waits for the slowest.

**Listing the giant** reached only 161,000 members/s, against 710,000 in 0.2.0. Beside checks a gateway ran one scan at a time, with a pause, so the rate followed the round trip. A page's scans go to different servers,
so a gateway now runs one for each 8 servers. One server got that change, and a script read pages of 100,000 members one after the other, from it and from
an unchanged server in turn, three times for 12 s under the `mix` load. The rate rose from 193,000 to 203,000 to 1,078,000 to 1,205,000. The cluster's write p99 was 50 to 53 ms against 49 to 55.
The divisor 8 was the first value tried. The Java client overlaps pages, and was not measured with it.

**Against 0.3.0**, with both resident on the same machines and 15 s of warm-up before each run of 15 s:

| Turn | 0.3.0: write, read | f805404: write, read |
| --- | --- | --- |
| 1 | 28.6 / 71, 12.1 / 47 | 19.6 / 55, 12.0 / 31 |
| 2 | 26.8 / 68, 11.4 / 40 | 19.4 / 53, 11.7 / 31 |
| 3 | 25.9 / 55, 10.6 / 30 | 18.3 / 57, 10.9 / 33 |

The median write is 30% faster. The p99s of 0.3.0 fell with each turn, probably as its code warmed up, and the last pair shows no gain. Small listings are slower, since their scans yield.
A later run of 78 s had 18.3 / 52 and 10.6 / 27. The previous set of machines had 91 to 100 ms for both releases ([write-path.md](write-path.md#against-030)).

## What the rehearsals found

**An upload waited for merges.** On 9 servers the whole upload stopped for 13 s after 24 million edges a shard, while one server merged and
the others were idle. A stage's backpressure counted overdue merges, and a loader blocks on its slowest shard. Among 181 shards one would always be
behind. It now counts unflushed bytes, and a growing stage merges less. That raised the load's peak disk use from 1.25 to 1.62 times
([edge-store-layout.md](edge-store-layout.md)).

**Retries flooded the slowest shard.** On 36 servers the upload fell from 7 million edges/s to almost nothing within 25 s. One machine was slower than the others,
so every request in flight ended up waiting for its shards. It was avoided as slow, clients turned to other gateways, and those resent each 128 KiB
record after 100 ms without an answer, or 10 ms after a refusal. It received 33 GB in 150 s, about 25 times its share. Three changes were made together,
and not measured apart: a loader limits its requests for each shard, a leader queues 16 MiB instead of 2, and retries of staged records wait 1 s or back off.
The same machines then uploaded 6.8 million edges/s to the end.

## Loads

| Servers | Loaders | Edges | Upload | Labeling to switch | Edges/s for each server | Build |
| --- | --- | --- | --- | --- | --- | --- |
| 9 | 2 | 250 million | 119 s | 69 s | 147,000 | 32cfd2c |
| 36 | 8 | 1 billion | 148 s | 86 s | 119,000 | 0eb8798 |
| 9, on top of the first | 2 | 500 million | 456 s, of which about 190 beside checks | 176 s | 88,000 | 32cfd2c |

So the rate for each server fell by 19% from 9 to 36. On 36 the busiest worker had 1.30 times the mean time, 1.01 times the
traffic and 1.02 times the memory. The machines differ in speed by about that much. A giant of 80% was only simulated ([restitch-algorithm.md](restitch-algorithm.md)).

**Beside checks an upload is slow:** 58,000 edges/s for each shard on 9 servers, and 24,000 on 36, against 190,000 without checks. A gateway sends one slice for
each two commit latencies, however idle the machines are. The checks' p99 was 76 ms on 36 servers, the same as in the seconds before the upload.

## A billion edges with faults

The 36 servers loaded a second billion. Another machine sent 54,000 edges/s and 7,200 queries/s on other keys, which is their share of the target load. It paused for about
three minutes of the upload, to shorten the run, and for 10 s between its steps.

| A server was killed during | Effect |
| --- | --- |
| The upload | None on the load. The worst second's write p99 was 299 ms. |
| Labeling, finding existing nodes, staging labels | A new attempt each, which starts at labeling |
| The catch-up | The switch came first, within the same second |
| The audit | It went on, and reported 3 replicas as not compared |

The load ended in attempt 4, after 757 s. The paused round took 194 ms. The audit of 2,017,796,338 edges and 276,561,039 nodes took 136 s under that load, and found no difference.
No request failed and no answer was wrong. The write p99 of most seconds was 40 to 100 ms, and 100 to 270 ms for some seconds after each kill.
**For 10 s after the switch it was 300 to 510 ms, and one write took 1,019 ms.** A killed server, the load's bans and every replica's snapshot fell into those seconds, and were not told apart.

## Storage at 250 million edges a server

The 9 servers then held 34 million nodes and 250 million edges each. Commit 0eb8798 served 15,000 edges/s and 2,000 queries/s on that graph for 560 s, without a miss or a wrong answer.

| Seconds | Event | Write p99 of the two clients, ms | Other figures |
| --- | --- | --- | --- |
| 0 to 39 | None, soon after a restart of all | 47, 49 | |
| 45 to 235 | An audit | 67, 68 | It had not finished at the kill |
| 240 to 270 | `kill -9` and restart, during the audit | 225, 234 | Ready 15 s after its start |
| 275 to 335 | A server is down for 30 s, during the audit | 78, 87 | Ready after 14 s. It received 16 MB, for about 220,000 missed edges. |
| 355 to 450 | An emptied server is rebuilt | 49 to 52, 57 to 59 | Ready after 144 s and 4.6 GB |
| 500 to 559 | None | 39, 39 | |

Edge stores had 3.4 to 3.7 GB, the histories and snapshots 2.8 GB, and the data directories 6.4 to 6.7 GB. No server's peak was above 1.04 times its final size, except
the rebuilt one's 1.11 before it was emptied. Resident memory was 5.0 to 5.3 GB.

`bin/benchmark-storage local DIR 25000000 4` ran at a tenth of that, on one 8-core machine, at commit a5bca78 plus the load's job. The edge store took 14.2 B for each edge, and all but the log 25.4 B.
Peaks were 1.00 to 1.14 times the size at rest. A returning server received 1.19 and 1.50 times the disk bytes that it had missed, and a restart took 8.9 s. The fullest server grew by 1.14 times the
mean under versions that changed the giant. The write p99 was 10 to 14 ms when empty, merging or scrubbing, and 113 ms during a rebuild, whose new JVM shared those cores.

## Disk use and catch-up with each edge in one direction

These single runs of `bin/benchmark-storage` precede the reverse entries of 0.6.0, and were not repeated with them.

| Edges on each server | 25 million, one machine | 250 million, nine machines |
| --- | --- | --- |
| All files but the log, for each edge | 25 B | 25 B, with the log |
| Peak against the size at rest: idle, under repeats, during catch-up | Up to 1.14 | Up to 1.04; repeats not measured |
| Bytes that a returning server receives, against the disk bytes that it missed | 1.2 to 1.5 | 2.9, with the traffic of the load and an audit |
| Restart until ready | 9 s | 15 s |
| Rebuild of an emptied server | 12 s | 144 s, with a write p99 of 1.3 to 1.5 times the usual |
