# Cold starts

## Problem

A new JVM interprets the request path, loads its classes and links its lambdas while clients wait. With 2 cores, the one
C2 thread is busy for about 12 s under load. A server that was restarted under load answered its first requests after
more than 4 s.

All figures are from single runs on a 32-core VM with JDK 25, whose other cores and disk were busy (load average 30 to 40).
Three servers had 6 cores, and `bench` had 2. Once warm, write-then-check p99 was 25 to 45 ms there, so only large
differences mean anything. Two runs of nearly the same options differed by 12%.

## Options, each alone

A new cluster, and at once `bench --preload 0 --warmup 0 --rate 15000 --duration 12 --connections 768 --timeline`. The
generator was cold too, and ran with C1 only. Latencies are in milliseconds over the 12 s.

| Option | `cluster start` | Write p50 | Write p99 | Read p99 | First second with write p99 below 120 |
| --- | --- | --- | --- | --- | --- |
| None | 6.0 s | 1,475 | 2,008 | 195 | None |
| AOT cache with method profiles | 5.0 s | 1,042 | 1,775 | 160 | 9 |
| `CompileThresholdScaling=0.2` | 7.3 s | 2,314 | 2,769 | 212 | None |
| `CICompilerCount=4` instead of 2 | 6.9 s | 3,195 | 4,301 | 169 | None |
| Compiler threads at nice 15 | 5.7 s | 1,687 | 2,423 | 173 | None |
| `Tier3DelayOn=1`, `Tier3DelayOff=0` | 6.4 s | 1,218 | 2,009 | 173 | 10 |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | 5.9 s | 904 | 1,774 | 143 | 8 |
| C1 only | 5.3 s | 40 | 1,232 | 264 | 6 |
| **Warm-up of 3 s** | 7.2 s | 45 | 625 | 77 | 5 |

- The guess was that C2 is the limit. But C1 alone still had a p99 above 1 s, and more or earlier compilation made it
  worse, because the compiler takes the event loop's cores. The first second, in the interpreter, builds a backlog
  that half-compiled code drains slowly.
- The warm-up won although it served only 570 to 3,000 requests. Its first 1.3 to 1.5 s go to class loading.
- The AOT cache (36 MB, trained on this very load) holds no compiled code. It saved 1 s of the start, and its tail
  equaled that of its own training run (1,096 and 1,789 ms). It would need a training run and a 7 s dump for each
  build, so it is not used.
- Less inlining and C1 alone risk peak throughput, which was not measured. They are not used.

## A restart under load

`bench --rate 20000 --timeline`, with server 0 killed and restarted once for each row. The figure is the worst p99 of any
second after its port opened, for writes and reads.

| | One accept for each loop iteration | Up to 64 |
| --- | --- | --- |
| No warm-up | 4,145 and 4,391 | 1,384 and 1,319 |
| No warm-up, port opens when the replicas are ready | 1,876 and 3,424 | 1,081 and 1,065 |
| Warm-up before the replicas start | 2,753 and 2,900 | 643 and 586 |
| **Warm-up while the replicas rejoin** | 2,277 and 2,408 | **313 and 266** |
| The same, then wait until they are ready | 2,376 and 2,802 | 270 and 140 |

The left column showed a second cause, which was not the JIT: even a warm, ready server delayed its first requests by
seconds. Netty 4.2's epoll transport accepts one connection for each loop iteration, because it continues only if the last
read filled its buffer, and for a listener it compares a file descriptor with 1. The client reopened 1,024 connections at
once, and a loaded iteration takes milliseconds. The listener now ignores that test.

## Choice

A warm-up of 3 s on three temporary servers, so that follower, codec and socket code runs too. It runs while the real
replicas rejoin, so it does not prolong a loss of redundancy or of a majority. Waiting for readiness as well gained too
little to justify hiding `/v1/status` for longer.

The tail after a restart is 13 to 16 times shorter, but for about 2 s it is still 5 to 10 times the steady one. The
warm-up does not cover TLS. From `kill -9` to an open port takes 7 to 8 s under load instead of 5 to 6, and once took
11.6 s, of which 8 s passed before the server's first log line.
