# Where the time goes on 200 machines

## Questions, written before the runs

One machine has neither a packet cost for each machine nor the tail of many uneven machines, so it cannot answer these.

| Question | Smallest cluster that answers it |
| --- | --- |
| Is the p99 on 18 servers in three zones, 2 ms apart, at most 0.8 times that of 0.5.0? | 18 servers of 8 vCPUs and 6 clients |
| Do a load with reverse entries and its disk use fit a machine, at the real graph's data for each server? This rehearses the large run. | 9 servers and 2 clients |
| Is the p99 of 36 servers at most 0.7 times that of 0.5.0 on 200? That decides whether the tiers are split. What are both on 200, the burst, and the gap after a kill? | 200 servers and 24 clients |
| With 2 billion nodes and 15 billion edges, where does a check's time go, how far is it from the limit, and what breaks first? | The same, afterwards |

## Method

`bin/scale-run profile` reads each machine's processor states, each thread's run and queue time, the packet counters and the server's histograms at both ends of a run, and sends 20 ICMP echoes a second to random servers.
`tools/profile/report_profiles.py` combines them. The percentiles of steps are interpolated within the histograms' buckets. Those of whole requests come from the clients, from the scheduled send time.

The machines had 4 vCPUs and 16 GiB, with TLS, tokens and `fdatasync`. Their traffic goes through a tunnel on their own cores. **This set was noisy, and became worse during the runs:** the hosts withheld
0.5 of the median machine's 4 cores, and 1.5 to 1.8 of every tenth. The three clusters were resident together and took the load in turn, each for 15 s of warm-up and 22 s on a new graph of 9 million edges: 300,000 edges/s
with 12% merging edges and 50% repeats, and 40,000 queries/s. No answer was wrong in any run.

## The table

This is the first of the three runs of commit 660b8ade on 200 servers. Times are in ms.

**The limit is about 7 ms, and the typical check took 51.** Any design that keeps the promises needs a round trip from the client, one to the labels on other machines, and one majority commit: three idle round trips of 2 ms and a sync of 0.6.
Today's path has six round trips (client, lookup, shard's commit, relay, root, root's commit) and two syncs, so 13 ms when idle, and 26 ms at the loaded median round trip.

| Phase | Typical | Slowest 1% | p99 that half of the servers reach | 90% of them | The last |
| --- | --- | --- | --- | --- | --- |
| Write-then-check, at the client | 51 | 202 | 158 (of the clients) | 267 | 431 |
| The same, at the gateway | 41 | 149 | 123 | 241 | 983 |
| Lookups, of writes and reads | 8.2 | 53 | 36 | 78 | 631 |
| Commit, from the append to the assignment | 28 | 105 | 84 | 219 | 959 |
| of which the shard's commit | 4.6 | 27 | 24 | 52 | 240 |
| of which the root's commit | 3.6 | 7.5 | | | |
| of which queues and the way through the relay, by subtraction | 20 | | | | |
| The check at the new version | 0.1 | 0.2 | 0.25 | 25 | 243 |
| Fresh read, at the client | 27 | 153 | | | |
| Its version round | 17 | 69 | 46 | 98 | 798 |
| One sync | 0.6 | 9.4 | 7.1 | 22 | 49 |
| An ICMP echo, which enters no server | 4.2 | 38 | 32 | 51 | 139 |

| Mean use of a gateway's 4 cores | The faster 90% (131 servers) | The last 10% (15) |
| --- | --- | --- |
| Computing: the server's threads, with their system calls and polling | 1.00 | 0.60 |
| Sending: the tunnel and the kernel's workers | 1.14 | 0.74 |
| Waiting for the disk, which was busy for 18 and 25% of the time | 0.06 | 0.07 |
| Withheld by the host | 0.45 | **1.45** |
| Idle: waiting for other machines | 1.36 | 1.23 |
| Seconds in each second that threads waited for a processor: the server's, and the tunnel's | 0.6 and 2.9 | 0.6 and 3.9 |
| Edges/s that it served | 2,250 | 630 |

The other 35 servers with shards were avoided as slow, and served no write.

**The last ones were slower machines.** Twelve of the last 15 lost over 0.9 cores to their hosts, against 17 of the other 131, and they had a quarter of the work. Of the six slowest clients, four lost 1.3 to 2.3 cores.
There was no fault.

**The machines mostly waited, for packets.** An echo alone takes 38 ms at p99, and a check is about twelve one-way trips. So the lever is coordination: fewer packets on each machine, fewer hops, and fewer machines in a check's path.
A faster server would gain little here.

## Against 0.5.0

| Write p50 / p99, read p50 / p99 | 0.5.0 on 200 | 200 servers | 36 servers |
| --- | --- | --- | --- |
| Commit d937e1af, turn 1 (21 of the 24 clients for 0.5.0) | 46 / 195, 19 / 97 | 48 / 163, 24 / 95 | 52 / 146, 22 / 70 |
| Turn 2 | 49 / 254, 21 / 102 | 48 / 173, 24 / 120 | 52 / 140, 22 / 73 |
| Commit 660b8ade, turn 1 | 70 / 4,518 with 21,017 misses, 33 / 450 | 51 / 202, 27 / 153 | 52 / 141, 30 / 85 |
| Turn 2 | 57 / 350, 24 / 278 | 56 / 228, 27 / 186 | 53 / 155, 29 / 100 |
| Turn 3 | 63 / 641, 26 / 244 | 65 / 249, 33 / 199 | 54 / 178, 30 / 120 |
| Thousand frames/s between servers in those three | 983, 918, 970 | 1,067, 1,042, 1,026 | 166, 144, 146 |

- **36 servers have 0.28 to 0.75 times the p99 of 0.5.0 on 200,** leaving out the turn in which 0.5.0 collapsed, and 0.16 times the frames. That confirms the narrow tier. Against the same build on 200 they have 0.68 to 0.90 times the p99, and no better median.
  Their edge stores took 0.07 of their 1.1 cores on workers; the share of shipping in the event loops was not separated.
- **On the same 200 the p99 is 0.39 to 0.84 times,** with the same median and a tenth more frames. Most of that gain is tolerance of slow machines: a payment now commits in one shard, which any fast server can supply. Quiet machines would show less.
- The median read is 3 to 7 ms slower than in 0.5.0, because its messages wait for the pacing.
- **Burst:** 672 requests of 1,000 edges in flight served 2.23 million edges/s and 297,000 queries/s for 45 s, without a miss. Writes took 200 / 1,366 ms and reads 60 / 229. The target of 3 million is missed. The machines still had 1.4 idle cores, and a round trip of 6 / 46 ms.
- **Three times the rate in single payments** was served, at 106 / 1,089 ms with 0.2% misses.
- **A kill of the root's leader** left a gap of 164 ms for writes, against 260 in 0.5.0, in one run each. The server that was to be killed as a shard's leader led none, so that case is unmeasured.

**Three zones.** 18 servers of 8 vCPUs had round trips of 2 ms within a zone and 4 ms between zones, with the same load from six clients. Commit d937e1af took 34 / 103, 35 / 93 and 34 / 62 ms, and 0.5.0 55 / 120, 48 / 133 and 48 / 79.
That is 0.70 to 0.86 times the p99. Reads took 15 / 78, 15 / 57 and 15 / 31, against 22 / 72, 19 / 75 and 18 / 37.

## What broke at the limits

**A loader yielded to itself.** The upload of 15 billion edges ran at 9 million edges/s, against 31 million in 0.4.0, on machines that were three quarters idle, and was abandoned. My first guess was the slowest machines. But six idle servers held nearly all
waiting requests, and each led three shards. The cluster counted 360 checks a second, which were the 24 loaders' probes of idle streams. So every gateway paced its slices, at 40 to 55 a second whatever its load. Probes no longer count as checks.

**Searches collapsed on the real density.** Nine servers held 250 million edges and 34 million nodes each, with 8.4 GB of edge files, 10.6 GB of disk and 6.4 GB of memory. At their share of the rate, a check took 18 / 50 ms.
With `nearestBan` on every payment, 97% of the searches in the giant failed, and the other checks took 43 / 96 ms. Each server read 12,000 neighborhoods a second on 1.4 cores, mostly for searches that then failed. [search.md](search.md) continues from there.

**The reverse entries of a load** cost those servers about 160 of its 699 s, during which the progress stood still.

## The real graph

**Question, written before the run.** With the probes fixed, does the real graph load on 200 servers with reverse entries, and where does a check's time go on it, with and without a tier of label servers? Do the mirrors fit?
The load's phases and the tail of 200 machines show at no smaller size.

## Polling and pacing

**Question, written before the run.** On the second set of machines, 200 servers had a slower median than 0.5.0, and their hosts withheld more time. Do polling or pacing cause that? One machine has no packet cost. The smallest cluster
with dedicated relays and sparse links has about 120 servers, with 14 clients at the same rate for each server.
