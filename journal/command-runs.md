# Times of the commands

The queries, the imports into a cluster and the exports are of release 0.3.0 or earlier, and the dry runs are of 0.4.0.

## Queries

One run each, with the command and three servers on 8 cores of a busy 32-core AMD EPYC machine: `connected`, `component`,
`ban` and `status` take 0.7 to 1.6 s, almost all of it JVM start, and `members` lists a component of 4,053,540 nodes in 6.3 s.
A program that makes many calls should use a [client](../docs/client.md).

## Import and export

Wall-clock times of the commands with default options, JVM start included (about 1 s), one run each. The command and three
servers shared 8 cores of a busy 32-core AMD EPYC machine, with all files in tmpfs. The large file has 5,000,000 rows
`account:N,card:M,paid_with`, with N and M uniform over 3,000,000 ten-digit values: almost no repeats, and 92% of the edges
merge two components or add a node.

| Command | Input | Time | Edges/s |
| --- | --- | --- | --- |
| `import` | 120,558 transfers of IBM's AMLSim sample | 3.0 s | |
| `import --no-discovery`, to the stub of [client.md](../docs/client.md) | The large file | 4.6 s | 1,100,000 |
| `import` | The large file | 19.3 s | 260,000 |
| `export --output`, plain (442 MB) and with gzip (55 MB) | Both files, 5,117,341 edges | 9.2 s, 11.9 s | 560,000, 430,000 |
| `import` of that export into a new cluster of 12 shards | | 13.1 s | 390,000 |

The cluster sets the rate, not the importer. When the server named in `--url` was killed during an import of the large
file, the 2 s intervals before, around and after the kill stored 758,000, 548,000 and 642,000 edges. Killed itself after
3.9 million edges, the import resumed from its checkpoint and ended in 5.3 s.

Parsing alone, with `import --dry-run` on 4 cores of the same busy machine, as the median and range of 5 runs:

| Input | Time |
| --- | --- |
| The large file | 3.4 s (3.0 to 3.8) |
| The same with gzip | 4.6 s (3.0 to 4.8) |
| The same with Zstandard | 4.4 s (3.8 to 4.7) |
| The same as Parquet | 5.4 s (4.4 to 5.8) |
| 3,000,000 of its rows as JSON Lines | 3.4 s (3.1 to 4.3) |
