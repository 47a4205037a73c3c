# Overload on real processes

The method and the figures of release 0.3.0 are [at the end](#runs-of-release-030). [The bulk queue](bulk-queue.md) has since replaced `ScanQueue`. Each server had one core of a busy VM,
and runs of equal settings differed by up to 25%.

## `bench` cannot overload a cluster

It retries every write and stops sending while too many are unacknowledged, so its excess waits in the generator.
`OverloadBenchmark` drops what it cannot send and retries nothing.

The first capacity figures were too low by more than half, because they came from the first 30 s of servers that shared
one core with their compiler. Three times that rate hardly overloaded them. Capacity is now measured directly before each overload.

## Refused batches were parsed first

The gateway counts edges, so it sees a batch only after the HTTP layer has copied, parsed and validated it. At 2.4 million
offered edges/s, 1.9 million were parsed for nothing.

| Batches of 1,000, in thousands of edges/s | Peak | Overloaded | Share | Median time to a 429 |
| --- | --- | --- | --- | --- |
| Refusal by the gateway | 717 | 472 | 66% | 21 to 39 ms |
| `BatchThrottle` | 494, 721, 581 | 451, 486, 640 | 91%, 67%, 110% | 8 to 30 ms |

A fixed limit on bytes was rejected without a run: the bytes for each edge vary twentyfold with the keys. The throttle
learns the limit from the gateway's refusals and forgets it after 500 ms. The gain is likely, but one run before and three
noisy runs after do not prove its size.

It leaves small writes alone. Their refusal saves little parsing, and a 429 from one overloaded shard should not hold back
writes to the others.

## Scans starved checks

Admission bounded the memory of listings and exports, but let each server run 96 of them at once. Every one adds its slice
to each loop iteration, and a check takes several iterations. Calls also timed out behind each other.

| During 12 s of scans and slow clients | All run at once | `ScanQueue`, 2 of each kind |
| --- | --- | --- |
| Check p50, once settled | 121 to 182 ms | 17 to 47 ms |
| Writes served, of 10,000 edges/s | 2,900 to 6,700 | All |
| Exports cut off by the server | 44 | 0 |
| Listings answered with a false 503 | 70 | 0 |
| Large listings answered with a 504 | 8 | 42 |
| Member pages served | 653 | 68 |

The price is in the last two rows: quick pages wait behind slow `subgraph` pages. Exports have their own queue, because a
timeout would end one halfway.

## Refusals of small writes took half of the core

With writes of 2 edges, goodput under overload had been 76% of the peak. Cheaper HTTP handling cannot fix that. If a
refusal costs the share r of a served write, three times the capacity leaves a goodput of (1 - 3r) / (1 - r), so 80% needs
r below 0.09. A served write takes about 55 µs of a one-core server, and a refusal's read and write alone take about 8.

What can be bounded is the rate of refusals, because a connection sends nothing until it has its response. Two clusters
ran at the same time on separate cores, and each alternated three times between its peak and overload, for 6 s each.

| Writes of 4 edges, thousands of edges/s | Peak | Overloaded | Share | Refused | Median time to a 429 |
| --- | --- | --- | --- | --- | --- |
| Immediate refusals | 199, 249, 226 | 90, 158, 165 | 45%, 63%, 72% | 119 to 147 | 52 to 63 ms |
| **`RefusalPacer`** | 203, 293, 217 | 174, 229, 217 | 85%, 78%, 99% | 33 to 34 | 460 to 490 ms |

The price is the last column, for clients that cause more than 2,500 refusals a second on one server. The delay is capped,
so the bound holds only up to about 1,250 refused connections for each thread.

- The first version delayed every excess refusal by a fixed 100 ms, in a scratch build. That bounds nothing, because the
  rate then follows the number of connections. With writes of 2 edges it kept 114%, 90% and 86%, against 104%, 115% and 76%
  without it. That load leaves only 500 connections for each server to be refused, so it hardly overloads, and its noise
  exceeds the effect. Writes of 4 edges leave 1,500.
- Sending the 429 at once and then pausing the connection was rejected without a run. A pooled client would put its next
  check on that connection.

## A later measurement of the same design

The method is the same, with the label index and the stitcher that followed 0.2.0. Nothing in the overload path was changed.

| Thousands of edges/s | Peak | Overloaded | Share |
| --- | --- | --- | --- |
| Batches of 1,000, first run | 831, 788 | 689, 606 | 83%, 77% |
| Batches of 1,000, second run | 679, 747, 777 | 701, 703, 637 | 103%, 94%, 82% |
| Writes of 4 edges, beside other work | 148, 198, 169 | 150, 197, 172 | 101%, 99%, 101% |
| Writes of 4 edges | 206, 174, 205 | 179, 196, 179 | 87%, 113%, 87% |

One more round of the first run is left out, because its peak of 475 was measured while the graph was still growing.

- The guess was that hedged lookups multiply the work under overload. The counter showed none.
- With batches, the event loops use the same 1.2 of the 3 cores in both phases, and under overload they also read and discard 1.7 million
  refused edges a second. Delaying those refusals would not help: 1,000 connections that each wait 500 ms can carry more than
  the 800 batches a second that each server is offered. So one round in five still misses 80%, by less than the noise.
- `bench` had once got 510,000 edges/s at 700,000 offered and 600,000 at the peak, which is 85%. It sends more queries at a higher
  rate, so they may take the difference. That was not confirmed. Three servers on 4 cores showed no such drop: they served
  399,000 of 400,000 and 537,000 of 600,000, while the generator fell behind with its queries.

## Runs of release 0.3.0

Three servers shared 3 cores of a 32-core VM with ext4 on a virtual disk, over loopback. Other work kept the VM busy, and
equal runs differed by up to 25%.

```sh
taskset -c 4-6 bin/stitchgraph cluster start --directory /tmp/graph
mvn -q -Dquick -DskipTests -pl tools -am package
taskset -c 7-11 java -cp 'tools/target/test-classes:tools/target/lib/*' io.stitchgraph.tools.OverloadBenchmark \
    /tmp/graph 1000 1000 300000:3 2400000:11 300000:3     # edges for each write, connections, RATE:SECONDS[:IN_FLIGHT]...
```

This generator retries nothing, checks no answer, and counts latency from the send. Its graph has 1.6 million edges, so
nearly all writes are repeats. Peak goodput is measured with too few connections to reach a limit: 50 for each server with
batches, and 3,000 with small writes.

### Three times the capacity

Each round measures the peak for 6 s and then the overload for 6 s, on warm servers with their data in tmpfs. Neighboring
peaks differed by up to 18%.

| | Batches of 1,000 (five rounds of two runs) | Writes of 4 edges (six rounds of two runs) |
| --- | --- | --- |
| Peak goodput, edges/s | 679,000 to 831,000 | 148,000 to 206,000 |
| Offered, edges/s | 2,400,000 | 800,000, as far as one of 19,500 connections was idle |
| Goodput under overload | 606,000 to 703,000 | 150,000 to 197,000 |
| Share of the peak | 87% over all rounds; 77% in the worst | 97% over all rounds; 87% in the worst |
| Median time to a 429 | 11 to 14 ms | 480 to 490 ms |
| Median latency of accepted writes | 250 to 310 ms | 320 to 440 ms |
| Other errors | 0 | 0 |

The arguments were `1000 1000 2400000:34:150` and three times `2400000:6:150 2400000:6` for batches, and `4 6500 800000:16:9000` and three
times `800000:6:9000 800000:6` for small writes. The third field limits the writes in flight. Recovery after the load dropped took 1 to 3 s in earlier runs.

The limit on writes is a count and not a time, so on slow servers accepted writes wait for about half a second. Refusing a
small write still costs its system calls. This generator reuses a refused connection at once, so its 429s are delayed to
protect the accepted writes. A client that opens more connections instead still lowers the goodput. Clients should honor
`Retry-After`, as the Java client does.

### Scans and slow clients

Beside 10,000 edges/s in small writes and 200 checks a second, each server got 4 continuous exports, 16 continuous
listings of 10,000 items from a component of 100,000 nodes, and 300 connections that never read their export or listing,
or stopped halfway through a body of 8 MB.

No write or check was refused or failed. Check p50 rose from 2 ms to 17 to 47 ms, after a peak of 500 ms in the first 3 s.
Resident memory grew by at most 117 MiB. Of the large listings, 42 timed out and 187 were refused.

### Catching up

Under `bench --saturate --batch 1000` (154,000 edges/s on average, 12% merging), with about 500 MB on each server:

| Server 0 | From `cluster start --server 0` until `ready` |
| --- | --- |
| Stopped for 20 s | 19 s |
| Emptied | 19 s |

All 1.55 million answers were right. Under `--profile new-nodes` at about 260,000 nodes a second, on 6 cores with the data in tmpfs, a server that was
emptied at about 7 million nodes was ready after 46 s. A replica catches up as long as its shard's deltas stay below 2 MiB in each round trip to its peers.

### Repeats

While the cluster took 22 million repeated edges, one server's data directory stayed between 423 and 439 MB. It had been 418 MB at
the end of the earlier runs on the same graph.

### A full disk

Three servers shared a tmpfs of 400 MB under `import`. After 588,000 edges the import got a 429, and the writes under way
filled the disk completely. Fresh reads, an export and single bans kept working, also after all servers had been restarted
on it. [Operations](../docs/operations.md#full-disk-or-memory) has the thresholds.
