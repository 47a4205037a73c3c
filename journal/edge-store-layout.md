# Edge store: packed files that merges replace one by one

## Problem

A server must hold 250 million edges, three replicas of 83 million, on 24 GB. Release 0.3.0 took 33 B for each edge at
rest, and 6 B more after a gap in the versions. Its merge of everything wrote one file while the last checkpoint pinned
the inputs, so an idle moment or repeated edges raised the disk use 2 to 2.5 times. The repeat filters, added since, were
rebuilt from all edges at a restart. A bulk load also needs edges that get their version later, and a fast cursor.

## Method

```sh
java -XX:+UseZGC -Xms2g -Xmx2g -XX:ActiveProcessorCount=4 --enable-native-access=ALL-UNNAMED \
    -cp 'server/target/test-classes:tools/target/lib/*' io.stitchgraph.server.benchmark.EdgeStoreBenchmark \
    DIRECTORY HEX STAGE 3 83000000 8000000 400000
```

The stream is that of [the first comparison](edge-store.md), with 200 versions for each 100 edges and three gaps of 2^44.
Sources are uniform, which is the worst case: nearly every run stores every source again. Disk is the size of all run
files, pinned and incomplete ones included, sampled every 100 ms. CPU includes a thread that syncs a log every
millisecond. **Each figure is one run on a busy host** (load 8 to 14, up to 18% steal), so times vary by about a third.

## RocksDB again

8.3 million edges with a prefix and hexadecimal digits. RocksDB 11.8 had leveled compaction, files of 16 MiB, a Bloom
filter of 10 bits, LZ4, Zstandard on the last level, the `max` merge operator and no write-ahead log. It ran one store at
full speed, without checkpoints that pin files. The runs had three stores at 400,000 edges/s each.

| | Previous runs | RocksDB | New runs |
| --- | --- | --- | --- |
| Disk at rest, B | 39, or 78 with pinned files | 29.8, or 26.6 fully compacted | 15.6 |
| The same with 24 random characters of 62 | | 40.6, or 36.1 | 26.1 |
| Peak while all edges are repeated, B | 143 | 105 | 15.6 |
| CPU for each distinct edge, µs | 1.2 | 9.4 | 1.6 to 1.7 |
| Probe of a stored edge, µs | 4.9 to 7.7 | 21 to 24 | 5.1 to 8.1 |
| Cursor, million edges/s | | 1.3 to 2.4 | 7.8 to 10.9 |
| Filters usable after a restore | 9.6 s | | 0.2 s |

RocksDB would also take the edge store out of the simulation, because it has its own threads and files. No seed would
then cover a power loss, a flipped bit or a full disk during a flush, a merge or a checkpoint. So the runs stay.

## Design

- **Bit fields instead of a compressor.** A key is a prefix from the file's dictionary and a suffix in one of ten
  alphabets. Any edge of a block can be read alone, so a probe is a binary search. Zstandard had measured 10.5 B for each
  key against 8.7 B here, and 6 to 10 µs for each block. It would do better on long keys of repetitive text.
- **A version is an index into the file's pages of 2^24 versions, and an offset.** A gap adds one page.
- **A run is a list of files** of a 32nd of the store. A merge replaces the input files that its output has passed, so it
  can stop anywhere. It asks for a checkpoint when a 16th of the store is pinned, and waits at an eighth.
- **A full merge starts at 12% of redundant bytes**, or 4% when idle, estimated from sketches of edges and sources. One
  store of a server runs one at a time, and none while a transfer or a snapshot would pin its inputs.
- **Each block has its lowest version in the index.** Listing the first 1,000 of 8.3 million edges took 41 ms, from 769.
- **A stage's edges are stored with version 0**, and the manifest has an offset for each run. A commit rewrites nothing.
- **The order of edges is unchanged**, so cursors stay valid, and a run of 0.3.0 is read as it is until a full merge has
  rewritten it. That merge is the migration: it needs no downtime and has no state of its own.
- **Room for later entries.** A block announces optional columns, such as a flag for removals, and may hold one edge
  several times. With removals, a merge and `RepeatScan` may drop a later addition only if no removal's version lies
  between the two. Reverse entries are a further store with its own manifest. Leaving the type's hash out of its sort
  key orders it by node, neighbor and type. Forward entries keep the type in the key, so counting a node's neighbors
  costs an entry for each type of each.

## Repeats: the first design failed

At first only full merges removed repeats, with backpressure when they fell behind. Three replicas of 8.3 million edges:

| All edges are repeated | Edges/s for each replica | CPU, µs | Written, B | Peak |
| --- | --- | --- | --- | --- |
| Full merges only (88b4e68) | 119,000 | 3.7 | 82 | 1.45x |
| A flush looks its edges up in the runs (chosen) | 335,000 | 2.3 | 3 | 1.00x |
| The same with 83 million edges | 248,000 | 2.8 | 2 | 1.00x |
| Previous runs | 400,000, as offered | 1.1 | 83 | 3.7x |

The benchmark waits at a backlog of 96 MiB. A server does not: at 120 MiB a flush stops its lookups and writes the rest,
which gives up the bound on the peak instead of refusing writes. That case was not measured.

Converting hexadecimal digits eight at a time, with whole-word stores for the other alphabets, raised the cursor from 4.4
to 5.0 million edges/s to 7.8 to 10.9.

## New edges at a high rate

| Three replicas, 400,000 edges/s offered to each | Accepted | Written, B | At rest, B | Peak |
| --- | --- | --- | --- | --- |
| Stage, 83 million edges, uploads wait for the full merge | 251,000 | 65 | 12.4 | 1.25x |
| The same without waiting | 400,000 | 50 | 12.4 | 1.63x |
| No full merge while the stage grows, and a fan-in of 16 (chosen) | 400,000 | 39 | 12.4 | 1.62x |
| Writes, 83 million edges, one replica alone | 400,000 | 89 | 15.8 | 1.32x |
| Writes, 8.3 million edges | 400,000 | 33 | 15.6 | 1.30x, 1.39x |
| The same with 50,000 offered | 50,000 | 56 | 15.7 | 1.22x |

One full merge at a time is one core, and a uniform stream passes through it several times. **So the store meets the
peak of 1.25x or the rate of 400,000, and not both.** Waiting (ddde292) also failed on nine servers: one shard's merge
stalled the whole upload for 13 s, because a loader waits for its slowest shard. The chosen peak is 20 B for each edge,
or 5 GB on a server. A replica had 22 to 31 files at rest.

## A page of a star

The edges of a component are found through its members, and the leaves of a star are the source of none. A page walked
one shard after another, 256 members for each call. Now a round that finds few edges doubles the open shards, the shards
that had edges continue first, and a page ends after 12 such rounds, even if it is empty. A scan reads up to 16 groups. A whole
listing still visits every member.

On three local servers, the first page of 10 edges of a star with 5 million took 3.2 and 3.4 s in 0.3.0, and 24 and
52 ms now (376 ms just after a start). All pages of 10,000 took 26 s, and 34 of them were empty.

## The migration on a running cluster

That star's data came from 0.3.0: 373 MB of runs. All three servers were killed during the migration and started again.
They served pages at once, held 191 MB of new files and no old one 20 s later, and listed each of the 5 million edges
once.
