# The runs behind the performance page

[The performance page](../docs/performance.md) names machines A, B and C, their commits and the commands. This file has
the runs that it only summarizes, and the limits of the method. No run was discarded.

## Peer steps

Each entry is thousands of edges/s offered, then write p99 / query p99 in ms. These are the points of the plot.

| System | Machine | Steps |
| --- | --- | --- |
| Redis | A | 20: 3.9 / 1.5; 40: 3.9 / 1.1; 60: 7.1 / 2.0; 80: 9.6 / 3.4; 100: 629.6 / 31.9; 120: 43.4 / 8.8; 140: 536.4 / 9.8 |
| Redis | C | 40: 2.8 / 1.1; 80: 7.9 / 1.7; 100: 8.4 / 2.7; 110: 501.7 / 29.6; 120: 34.2 / 8.0; 130: 26.7 / 6.8; 140: 64.9 / 7.9 |
| PostgreSQL | A | 20: 113.6 / 4.4; 40: 12.2 / 2.4; 60: 8.8 / 2.2; 80: 8.1 / 2.2; 100: 8.5 / 1.9; 120: 12.0 / 2.9; 140: 737.6 / 3.9 |
| PostgreSQL | C | 40: 183.2 / 4.6; 80: 10.0 / 2.6; 100: 9.4 / 2.0; 110: 12.5 / 3.0; 120: 29.7 / 3.7; 130: 840.7 / 4.3; 140: 859.4 / 3.9 |
| Stitchgraph | A | 50: 57.2 / 17.5; 100: 10.3 / 4.4; 200: 11.0 / 4.8; 300: 61.5 / 63.5; 400: 17.8 / 7.5; 500: 88.6 / 163.5; 600: 153.1 / 924.2 |
| Stitchgraph | C | 100: 83.6 / 36.8; 200: 24.2 / 9.1; 300: 41.6 / 19.4; 400: 20.1 / 7.9; 450: 114.8 / 66.1; 500: 89.8 / 52.5; 550: 23.6 / 11.2; 600: 143.2 / 78.4 |

- Not plotted, because requests were left unanswered: both peers at 160,000 and Stitchgraph at 700,000, on A.
- Closed loop of 2 to 3 s, on A and C: Redis 117,000 and 153,000 edges/s, PostgreSQL 121,000 and 111,000, Stitchgraph
  529,000 and 464,000.
- On A, Stitchgraph also ran with 32 query connections instead of 256. It passed 50,000, 100,000 and 200,000 and failed
  every higher step, because 32 connections carried only about 32,000 queries/s.
- Earlier runs on a busy machine put the peers at 70,000 to 80,000 edges/s. Against those, 400,000 would have been 5x.
  On an idle machine the peers reach 120,000 to 130,000, so only a comparison on the same machine counts.

## Other runs of six servers

Single payments; times in ms.

| Machine | Offered edges/s | Write-then-check p50 / p99 | Fresh read p50 / p99 | Send delay p99 | Note |
| --- | --- | --- | --- | --- | --- |
| A | 100,000 | 5.7 / 86 | 1.1 / 80 | 2.3 | The host withheld CPUs for 8.5% of the CPU time |
| A | 300,000 | 318 / 1,146 | 28 / 66 | 1,104 | The same; 270,000 edges/s served. The count of wrong answers was not recorded. |
| B | 10,000 | 3.1 / 6.8 | 0.52 / 1.6 | 0.39 | |
| B | 150,000 | 4.2 / 213 | 0.88 / 123 | 130 | |

On B, each group of steps had a new cluster, warmed by a separate `bench` with a preload of 2 million edges and 9 s of load.
The steps up to 100,000 edges/s used the default 3,072 connections, and the higher ones 8,192. In the failover runs, the
second signal went to the same cluster about 8 s after the first server had been resumed or restarted.

## The tail

In the run of 180 s on C (54 million edges), 79 seconds had a write p99 above 20 ms, and the highest was 99 ms. They occur
throughout the run, so warm-up does not explain them. In most seconds with a write p99 above 40 ms, the read p99 was
similar or higher, although a read waits for no sync. The host withheld CPUs for 1.5% of the CPU time in that run, but the
same tail appeared on B at 0.2%. The send delay had a p99 of 4.2 ms and a p99.9 of 85 ms, so the generator is late at times too.
These runs do not show whether the stalls start in the servers, the generator or the virtual machine.

## Limits

- Steps of 4 to 15 s are too short for a stable p99, and the listing's p99 rests on 160 to 300 requests in the six-server steps.
- The longest run took 3 minutes, not the 20 of the target.
- Each profile and each failover case ran once.
