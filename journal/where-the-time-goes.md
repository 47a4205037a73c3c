# Where the time goes on 200 machines

These runs are of release 0.6.0. [full-size-0.7.0.md](full-size-0.7.0.md) has the next ones.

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

**The load did not finish, so the real graph and its mirrors are still unmeasured.** This was a second set of machines, as noisy as the first, with a later build that is not in the history.

| Phase | Time | The median server's cores: computing, sending, waiting for the disk, withheld, idle |
| --- | --- | --- |
| Upload | 399 s, which is 38 million edges/s | 1.2, 0.6, 0.06, 0.3, 1.8 |
| Labeling, attempt 1 | Ended after 140 s, because one machine's network stalled for over 12 s | 1.0, 0.6, 0.05, 0.5, 1.8 |
| Attempt 2 | Abandoned at 24% after 250 s, with about 800 s left | 2.5, 0.9, 0.04, 0.2, 0.4 at its end |

All of labeling had taken 156 s in 0.4.0. At the end the machines were busy: flushes and merges of the reverse entries took 1.3 cores and wrote 75 MB/s, twice the workers' 0.64 cores. [long-loads.md](long-loads.md) continues from there.

## Label servers, and 0.5.0 again

The same machines then ran three clusters of 200 in turn, each for 14 s of warm-up and 20 s on a new graph.

| Write p50 / p99, read p50 / p99 | 0.5.0 | No tiers | 36 label servers, without relays |
| --- | --- | --- | --- |
| Turn 1 (23 of 24 clients for the tiers) | 45 / 398, 18 / 169 | 48 / 230, 24 / 158 | 78 / 325, 44 / 154 |
| Turn 2 | 43 / 269, 18 / 114 | 58 / 338, 30 / 296 | 65 / 271, 37 / 213 |
| Turn 3 | 41 / 238, 18 / 135 | 65 / 441, 31 / 380 | 65 / 244, 38 / 183 |
| Thousand frames/s | 983, 982, 954 | 1,068, 1,020, 1,011 | 304, 332, 337 |
| Cores withheld from the median server | 0.30, 0.31, 0.36 | 0.39, 0.56, 0.60 | 0.35, 0.47, 0.35 |
| Burst: million edges/s, thousand queries/s, write p50 / p99 | | 2.94, 392, 242 / 1,325 for 60 s | 3.27, 182 / 528 for 20 s |

- **This set contradicts the first: without tiers, the p99 was 0.58, 1.26 and 1.85 times that of 0.5.0,** and the medians were worse in every turn. So "no worse on the same 200" is not established. The hosts withheld more time in those turns, and
  the runs cannot tell whether that was chance or the effect of our higher CPU use on shared hosts. The order was the same in each turn, so an effect of the preceding run is not excluded either.
- **The tiers gained nothing reliable.** The root's leader sent 11,000 packets and 32 MB a second, its commit took 12 / 41 ms, and its leadership moved several times in a run. Slow label servers stayed in the tier. They now go through the relays, which is unmeasured ([two-tiers.md](two-tiers.md)).
- Listings missed in both bursts: 75 of 1,173 without tiers, and 231 of 431 with them. I first took that for starvation in the servers. But 73 and 229 requests of those runs were never sent. The load generator gave its read pool to the queries first,
  and in a closed loop a query is always due. Listings now come first. The servers need no change: listings have their own limit on work in flight, and a scan starts by half of its timeout. The bursts have not been repeated.
- With tiers, kills of the root's leader and of two label servers caused no miss, and the slowest write took 603 ms.

## Polling and pacing

**Question, written before the run.** On the second set of machines, 200 servers had a slower median than 0.5.0, and their hosts withheld more time. Do polling or pacing cause that? One machine has no packet cost. The smallest cluster
with dedicated relays and sparse links has about 120 servers, with 14 clients at the same rate for each server.

**Neither does.** That build switched between four variants every 8 s, five times round, at 170,000 edges/s. Each cell is the median of five phases' median second. This third set of machines was quieter: the median server lost 0.1 cores.

| Variant | Write p50 / p99 | Read p50 / p99 | Server's cores | Thousand frames/s |
| --- | --- | --- | --- | --- |
| Default | 31 / 87 | 16 / 51 | 1.08 | 660 |
| No polling | 35 / 96 | 16 / 53 | 0.88 | 644 |
| No pacing | 31 / 89 | 13 / 46 | 1.01 | 709 |
| Neither | 33 / 84 | 14 / 43 | 0.84 | 691 |

A variant's phases differed by more than the variants do. Pacing saves only 7% of the frames on such sparse links, and costs a read 2 to 3 ms. The defaults stay.

## Tiers behind the relays, and handoffs between threads

**Questions, written before the run.** Do label servers behind the relays lower the p99, so that they should become the default, or should they leave the release? Does 0.5.0 keep its better median when the order of turns varies,
and is the cause the handoffs between the HTTP thread and the protocol loop? What bounds the labeling of a load once there are a hundred shards? One machine has neither the packet cost nor the wake-ups of small virtual machines.
The smallest cluster with dedicated relays has about 120 servers, with 14 clients at the same rate for each server.

Four clusters of 120 servers were resident together, each with 2 GiB of initial heap, and took 170,000 edges/s and 22,700 queries/s in five turns of varying order, each for 14 s of warm-up and 17 s on a new graph. Commit 0e8a849a ran three of them.
The median machine lost 0.06 to 0.16 cores to its host, and the worst over 2. An echo took 2.8 / 19 ms. No request missed, and no answer was wrong.

| Cluster | Write p50 | Write p99 | The same for the median client | Read p50 | Read p99 | Thousand frames/s | Servers' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 40, 32, 37, 34, 32 | 206, 217, 127, 117, 85 | 152, 79, 109, 98, 84 | 18, 14, 17, 15, 14 | 128, 186, 73, 64, 41 | 570 | 81 |
| Default | 44, 37, 35, 33, 34 | 174, 197, 92, 88, 97 | 137, 102, 90, 87, 94 | 20, 19, 17, 17, 17 | 122, 174, 48, 44, 53 | 640 | 108 |
| No HTTP thread, no pacing | 40, 37, 39, 39, 36 | 157, 100, 154, 102, 99 | 153, 95, 110, 90, 96 | 17, 16, 17, 17, 15 | 69, 57, 116, 65, 50 | 650 | 82 |
| 24 label servers | 37, 35, 33, 35, 32 | 113, 92, 147, 119, 73 | 111, 92, 73, 119, 71 | 17, 17, 16, 17, 16 | 60, 46, 111, 49, 41 | 270 | 62 |

- **I was misled by the first two turns,** in which the tiers had half the p99 of both others. The runs with a high p99 are those in which one or two clients' own machines stalled, which their send delay of 9 to 21 ms shows.
  The median client's p99 is free of that, and is 98, 94, 96 and 92 at the median of the turns. So the tiers gain nothing that five turns can resolve, against a target of 0.6, and [they were removed](two-tiers.md).
- **With the order varied, the medians of 0.5.0 and of the default are equal for writes,** at 34 and 35 ms, so the earlier difference was most likely the hosts or the fixed order. The p99 is no worse, and no clear gain either.
- **The handoffs are not the cause of anything.** Without the HTTP thread the write's median was 4 ms worse, for a quarter less CPU time.
- **Reads were 2 ms slower than in 0.5.0, and pacing is the cause,** as in the previous run. So a cluster with dedicated relays no longer paces. `TrafficMeter 200 300000 40000 --delay-micros 500` shows that change alone:

| 200 simulated servers | Thousand frames/s | Of the root's leader | Write | Fresh read |
| --- | --- | --- | --- | --- |
| Paced | 956 | 18 | 30.1 / 39.1 | 14.5 / 20.0 |
| Not paced | 1,025 | 23 | 29.4 / 36.9 | 11.3 / 15.5 |
| A burst, with `--delay-micros 1000`: paced | 1,227 | 17 | 80 / 98 | 28 / 42 |
| Not paced | 1,374 | 20 | 71 / 91 | 23 / 34 |

The same machines then loaded a billion edges in 112 s, with the [shared queue of reverse entries](long-loads.md).

## The real graph, again

**Question, written before the run.** Does the real graph load with reverse entries, and fit? On it, what are the p99 of a check with and without `nearestBan`, the burst, and the times of an audit and of a removal in the giant? Is every answer right through kills
and a power loss at the full rate? The data of 181 shards needs 2 TB of disk and 1.2 TB of memory, so no smaller cluster holds it. The steps were rehearsed with four servers on one machine, and the load with 120 machines.

These are the results of commit b177e1fe. The power loss restarted the servers with the change of 74e5cc32, which the searches and the burst therefore had. 178 million answers were checked, and none was wrong.

| Step | Result | Target |
| --- | --- | --- |
| Bulk load with 4.7 million bans | 15 minutes: 6 for the upload, 7 for labeling and 2 for staging the labels | 25 minutes |
| Write-then-check, directly after the load and 22 minutes later | 49 / 183 and 37 / 156 ms, without a miss | p99 of 50 ms: **missed** |
| Fresh read in those runs | 23 / 105 and 17 / 121 ms | p99 of 35 ms: **missed** |
| Audit under that load | 285 s, no difference. The write p99 was 222 ms. | 8 minutes |
| `kill -9` of a shard's leader, the root's leader and a relay | No miss. The longest gap was 84 ms, and the slowest write 1.2 s. | Gap of 1 s |
| Restart of a loaded server | Ready after 14 s | 30 s |
| Power loss of all servers | No service for 52 s | |
| Removal of an edge of the giant that splits nothing | 0.8 to 1.1 s | |
| Removal of an edge, of a node with 11 edges and of one with 801, each of which detaches 1,000 nodes from the giant | 20, 36 and 19 s. They paused the writes 12 times for up to 2 s, and 0.8% of the writes in that time missed. | |
| Burst of 60 s, with about 1,000 writers of 1,000 edges each | 2.81 million edges/s and 375,000 queries/s, without a miss. Writes took 259 / 1,417 ms, and fresh reads 59 / 207. | 3 million and 400,000: **missed** |

With `nearestBan` on every payment:

| Edges/s | Payments whose search was refused as overload or timed out | Whose search passed `maxVisited` | Checks in components without a ban, ms | Checks with a path to a ban, ms |
| --- | --- | --- | --- | --- |
| 5,000 | 1.8% | 1.5% | 34 / 174 | 777 / 3,543 |
| 15,000 | 7.7% | 0.9% | 32 / 131 | 537 / 2,499 |
| 300,000 | 18.8% | 0.02% | 127 / 584 | 255 / 2,234 |

The load finished in its first attempt: 358 s of upload, 10 for the bans, 415 for labeling, 33 for existing nodes, 84 for staging and 0.9 for the switch. In 0.4.0 it had taken 490, 37, 156, 21 and 115.
The hosts withheld 0.35 to 0.45 cores from the median machine. This is the second run of checks, in ms:

| Phase | Typical | Slowest 1% | p99 that half of the servers reach | 90% of them | The last |
| --- | --- | --- | --- | --- | --- |
| Write-then-check, at the client | 37 | 156 | | | |
| The same, at the gateway | 32 | 99 | 88 | 219 | 948 |
| Lookups | 5.5 | 33 | 27 | 48 | 138 |
| Commit, from the append to the assignment | 23 | 74 | 70 | 199 | 809 |
| of which the shard's commit | 3.6 | 16 | 15 | 25 | 98 |
| of which the root's commit | 3.7 | 8.4 | | | |
| A read's version round | 11 | 42 | 34 | 68 | 824 |
| An ICMP echo | 3.3 | 26 | 22 | 33 | 107 |

**The size of the graph adds nothing that the noise does not cover.** The same steps took as long on 9 million edges. Directly after the load, merges took 0.3 cores on each server, and the echo 4.1 / 37 ms, and a check 49 / 183. Windows of later runs had a p99 of 129 to 256.
0.4.0 had 27 / 70 ms on other machines, where the one that was sampled had a similar echo and lost as much time. So this run is slower than that one, and cannot tell the release from the hosts. In the turns above, 0.5.0 had 85 to 217.

What broke, none of which had shown on one machine:

| Finding | Cause | Outcome |
| --- | --- | --- |
| At 15,000 edges/s, 17% of the payments had their search refused, and 22% of the listings | Over half of the gateways reloaded their filter of bans five times a second, at 1.2 GB/s in all. My first guess was gaps in the root's stream, but they did not follow the relays' groups. One refused page had ended a whole load. | [Fixed](search.md), and run again on the same data: no reloads, three times the reads of nodes, no listing refused. 7.7% of the searches were still refused. |
| Nine of twelve pauses for a splitting removal timed out | The paused round ended only after the pause had | See [removal-operation.md](removal-operation.md) |
| Five errors said that a disk is an older copy | Each came from a shard's leader within 140 ms before it learned of its successor, which had the shipment. The origin retried, as it does after any refusal. | The line is a warning, and names both causes. |
| Leaderships changed 5 to 10 times a second, and 20 times beside the searches | The avoidance of slow servers follows the hosts' stalls. | Its cost and its gain were not separated. |
| Relays and root replicas ran 2% of the searches | Not examined; probably the clients' hedges | Open |

## What stands in the way

1. **The machines' own tail.** An echo takes 15 to 40 ms at p99, and no server code is in it. Twice the limit, 14 ms, is below that.
2. **Six round trips against three.** Lookups beside the commit and parallel commits were bounded at under 7%, or break the recovery checks ([fewer-packets.md](fewer-packets.md)). Fewer machines in the path [gained nothing](two-tiers.md) while the hops stayed.
3. **A packet for nearly every node that a search reads.** 1.1 million reads a second took 1.1 million frames, as many as the whole main load. The full rate needs about 18 million reads. Only an index of distances to bans, kept up by the writes, would avoid them.
4. **The burst** left the servers at 1.0 of their 4 cores, with an echo of 6 / 77 ms. It is bound by the network's tunnels and the closed loop's latency.
