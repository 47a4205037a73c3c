# JVM options for servers

## Problem

A few servers on a machine need pauses far below a millisecond. Two hundred need to start in about a minute on 32 cores,
and to idle in under 150 MB and 1% of a core. One set of options cannot do both.

All figures are from a 32-core VM with JDK 25 whose load average from other work was 24 to 35. Pause and CPU times are
usable. Latencies are not.

## Collector

The first rule chose the serial collector below 2 cores for each server, on the guess that ZGC's concurrent threads need
spare cores. Three servers on 4 cores, two alternating runs each, with `-Xlog:safepoint`:

`bin/benchmark --servers 3 --server-cpus 28-31 --client-cpus 24-27 --rate 30000 --preload 1000000 --duration 10`

| | Serial, 16 MiB young generation | ZGC, 1 GiB pre-touched |
| --- | --- | --- |
| Safepoints, all servers | 465, 466 | 93, 102 |
| Median safepoint | 6.6, 8.0 ms | 0.16, 0.17 ms |
| Longest safepoint | 33, 51 ms | 9, 44 ms |
| Total time in safepoints | 3.7, 4.6 s | 0.10, 0.27 s |
| CPU seconds for a million edges | 71, 66 | 80, 68 |
| Write-then-check p99 | 133, 99 ms | 32, 195 ms |
| Memory of all servers | 2.2 GiB | 3.8, 4.0 GiB |

The guess was wrong. One typical serial pause exceeds the whole latency goal, and ZGC cost only 3 to 13% more CPU time.
ZGC is now the default up to 15 servers on a machine, whatever the core count.

ZGC commits its initial heap at the start. `java -version` took 0.37 s with 256 MiB, 0.91 s with 1 GiB (1.15 s when
pre-touched) and 1.79 s with 2 GiB. An allocating thread would pay that when the heap grows, so the soft maximum equals
the initial size. That size stays at 2 GiB or less to keep restarts short.

## Many servers on one machine

`cluster start --servers 25` on 4 cores has the ratio of 200 servers on 32. One run each, with the serial collector:

| | Both compilers | C1 only |
| --- | --- | --- |
| Time until all serve | 38 s | 17 s |
| CPU time of a server until then | 5.3 s | 2.4 s |
| Resident memory, median and maximum | 120, 144 MiB | 98, 118 MiB |
| Idle CPU 10 to 20 s later, median | 3.4% | 2.0% |

C1 alone is used above 4 servers for each core. Its cost in peak throughput was not measured.

The idle target is missed, and no JVM option can reach it: the time is on the protocol's thread, which sent about 170
frames a second while idle.

After idle leaders slowed their heartbeats, an idle loop woke 69 times a second (25 servers, C1 only), and 70% of its
samples were in Java code. The median server used 2.7% of a core 5 s after the start, and 1.7% a minute later. Compile
thresholds of about a seventh reached 1.8% after 12 s but nothing lower, so they are not used. Reaching 1% needs half as
many wakeups. The root link's renewal and the replication tick, every 100 ms each, also set the failover time, and were left alone.
They were [later slowed while idle](idle-servers.md).
