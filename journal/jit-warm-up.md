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

## Second pass: finish compiling before the port opens

The 3 s warm-up served 5,000 to 9,000 requests, too few to reach most C2 thresholds. After the port opened, both C2 threads
ran for another 4 to 7 s. `-Xlog:jit+compilation` and `-Xlog:deoptimization` showed about 850 C2 compilations and about 100
deoptimizations in that time. So the cause was the amount of compilation, and not wrong speculation. A warm-up of 10 s
showed that the compiler threads are its bottleneck: they needed 20 s in all.

### Less work for the compiler

Three variants ran side by side in one cluster ([method](http-threads.md)), three times, on a loaded machine. The two
halves of the table are separate experiments.

| Options | Compiler CPU seconds | User time of the protocol loop, against the default |
| --- | --- | --- |
| Default | 21.4, 20.7, 22.1 | |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 17.4, 17.1, 16.8 | +6%, +6%, +7% |
| Those, and the two below | 10.0, 9.7, 9.4 | +19%, +10%, +9% |
| Default | 20.9, 18.7, 20.7 | |
| The trap limits and `InlineSmallCode=1000` | 12.8, 12.3, 12.1 | +10%, +6%, +8% |
| **`FreqInlineSize=100`, `InlineSmallCode=1000`** | 11.8, 10.6, 10.9 | +8%, -3%, -2% |

The trap limits forbid most speculation, and cut the deoptimizations after the start from 82 to 90 down to 8 or 9. The
guess was that this would matter. In the runs below, the tail was not clearly better, so they
are not worth their CPU time. Events that come later, such as the growth of a large table, were not tested.

An AOT cache with method profiles, trained on the warm-up, reached 20,000 requests 0.7 s earlier and left the compiler's
total unchanged (one run). It is still not worth a training run for each build.

### The heap

`java -version` took 2.75 s with 2 GiB of pre-touched ZGC heap and 0.44 s with 256 MiB, on the loaded machine. The JVM
spends that time on one thread before it runs any code. `HeapPreallocation` does the same work beside the recovery and the
warm-up, and the resident size afterwards is the same (6,222 against 6,173 MiB for three servers). It needs
`-XX:-ZUncommit`, so a heap that has grown stays resident.

### Result

The warm-up now lasts 6 s from 2 cores, with at least two C2 threads. It also has batches, reconnects, and the usual forms of heads and bodies. Three
servers on 10 cores got 60,000 edges/s in single payments at once after `cluster start`. Server 0 was killed after 13 s and
restarted. The generator was cold in its first second, so that second is left out; its p99 was 76 to 120 ms in every run.

| Variant | Runs | `cluster start` | Worst write p99 of seconds 1 to 5 | `kill -9` to an open port | Worst write p99 of a second after that | Compiler CPU in the 5 s after that |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 3 | 6.9, 7.4, 7.0 s | 80, 77, 76 ms | 7.0, 7.2, 6.9 s | 20, 42, 56 ms | 7.0, 7.0, 5.8 s |
| **After** | 2 | 8.5, 9.2 s | 8, 16 ms | 8.7, 8.9 s | 29, 39 ms | 0.5, 1.0 s |
| After, with the trap limits | 3 | 8.7, 8.7, 8.9 s | 9, 9, 17 ms | 8.7, 8.5, 8.8 s | 47, 28, 36 ms | 0.5, 0.3, 0.5 s |
| After, sized for 3 cores | 1 | 9.0 s | 51 ms | 8.6 s | 38 ms | 0.6 s |
| The same with a warm-up of 3 s | 1 | 6.3 s | 77 ms | 9.1 s | 119 ms | 2.2 s |

The first three rows had `ActiveProcessorCount=4`. The steady p99 was 2 to 10 ms, and the machine's other cores were
heavily loaded, most of all in the last two rows. In the last one, making the heap resident took 6 s and delayed the port.

- The tail after a start is 5 to 10 times shorter with 4 cores. With 3 cores it is still several times the steady one.
- The port opens about 1.7 s later than before. That is the price of the longer warm-up, less the time saved on the heap.
  The replicas start before the heap is resident, so they do not wait for either.
- The tail after a restart did not clearly improve, although the compiler is now nearly idle then. It lasts for one or two
  seconds. In that second the client opens 1,024 connections and the server takes back its shard's leadership. Which of
  them causes it was not determined.
- While the restarted replica catches up, before its port opens, the write p99 is 17 to 46 ms for about 2 s in all variants.
- Clusters in which other gateways send lookups to the cold replica were not measured.
