# The test suite's time

## Problem

`bin/test` has a limit of 15 minutes, and took 14:55 on 32 cores before the bulk load's tests. Maven starts a module when those
that it depends on have passed, and each module ran its classes one at a time. `cli` alone took 9 to 10 minutes, mostly waiting
for servers to start and warm up, while the suite used under 4 cores on average.

## Options

| Option | Verdict |
| --- | --- |
| Share clusters between tests | Most of these tests kill, empty or reconfigure their cluster, or need an empty one. |
| JUnit's parallel threads | Some tests replace the standard streams, and `LocalCluster` has one lock for the JVM. |
| Build first, then test all modules at once | Maven 3 would need the modules installed. |
| **One JVM for every five cores** | Chosen. It is one property, and changes nothing below ten cores. |

Two things had to change in `cli`. A random free range of ports can be that of a server which is restarting, so `TestPorts`
reserves ranges. And a local cluster makes up to 512 MiB resident for each core that it sees, so the test JVMs see two. That also
skips the warm-up of clusters with three or more servers, which `tools` and `checker` still run.

## Results

One run each, on 32 cores that other work kept at a load average of 25 to 95. The last column is the module `cli`.

| Build | Suite | `cli` |
| --- | --- | --- |
| One class at a time | 18:43 | 10:03 |
| Parallel JVMs | 11:44 | 4:21 |
| Also, the import and restore tests run beside the other process tests | 8:29 | 3:01 |
