# Admitting checks by their predicted delay

**Problem.** Release 0.5.0 limited only the count of edges in flight, at about 5,900 payments for each server. An expired request freed
its share, so with a timeout of 100 ms that limit needed 59,000 payments a second on one server. Below it, every request was admitted, waited longer
than its timeout, and was dropped after work had been spent on it. Three servers on one core fell from about 6,000 answers a second to 0 to 22,
without a 429. With retries, the collapse outlasted the spike by 40 s.

The target was 80% of the capacity at three and ten times the capacity with callers that retry, without shedding anything in a failover.
[docs/overload.md](../docs/overload.md#measured-goodput) has the results.

## The signal

| Option | Verdict |
| --- | --- |
| A smaller fixed limit | Right for one machine size and one timeout only. |
| The delay of this server's event loop | Not built. It never mistakes a stall for load, but misses a slow root, a peer or a disk. |
| CoDel on the latency of calls | Not built. It needs a target, and a slow zone or disk exceeds any fixed one. |
| Throughput times a target latency | Not built. Calls that wait for a dead shard would fill that window. |
| **Mean latency divided by the mean count in flight, times the count now** | Chosen. It is compared with each call's own timeout, so it has no setting. |

The model has three special cases, each with a test in `CheckQueueTest`:

- A timeout beside fast successes counts as four of them at most. Otherwise a dead shard looks like overload.
- With at most 32 calls in flight, the latency is taken as the base, and only the rest of the timeout is shared out. Otherwise a base latency above half of the
  timeout shrinks the limit for ever.
- One call starts every 10 ms. Otherwise calls that hang with a long timeout leave the model without a sample.

The queue is in the HTTP threads and not in the gateway, because a refusal must precede the parsing and the handoff.

## Waiting instead of refusing

In a stall, the count in flight rises as in a spike. No rule that was considered told them apart in the first 100 ms, so the queue does not try: a call that does not fit waits, and
starts if the stall ends in time. Only a backlog that lasts two timeouts beside successes switches to refusals.

## What failed

These runs had three servers on one core of a busy machine, unless they say otherwise.

- **A flood looked like a stall.** At 100,000 payments a second with three retries, receiving the calls and answering their 504s took the whole core. Nothing succeeded, so nothing
  was refused, and the client never throttled: 450 answers a second, and none for 4 s afterwards. Now a queue that is five times what the peak rate could answer is overload too. The same
  run then had 4,600.
- **The client's limit expired while it was binding.** It lasted 300 ms after a refusal, which was less than its regrowth took. Each expiry let the flood through again. It now lasts 1 s.
- **The client's limit started at the size of the flood,** and each refusal lowered it by one. On two quiet cores, HTTP kept 37% of the capacity at ten times the load, and a timeout of 500 ms kept 14%.
  Now expired calls lower it too, and at most 4,096 calls wait for a retry. Both runs then exceeded 100%.
- **Goodput of 200% to 260% was no success.** Those were the reads, which are faster and had their own limit, while payments starved. Reads now yield to a full write limit, in the server and
  in the client, and the benchmark reports payments separately.
- **Admitting up to 80% of the timeout in the normal state** shed 5% of the calls in the simulation when the base latency was 75%. It is now 100%.
- **Not solved:** a sudden base latency of 60% of the timeout costs 12% of the calls for 0.2 s in the simulation, 75% costs about 20% for 3.4 s, and 85% costs most calls for over 6 s.
  The base is learned only once the limit has fallen to 32 calls. Using the count at the end of a call would avoid that, but would let a spike's first 100 ms in.

## Why the client must help

If a refusal costs the share r of an answer, n times the capacity leaves a goodput of (1 - n r) / (1 - r). Ten times the capacity with three retries is n = 40, so 80% needs r below
0.005, which is 0.2 µs. The existing retry budget does not apply, because a caller's retry is a new call.

| Option | Verdict |
| --- | --- |
| Reject locally with a probability that follows the refused share | Not built. It reacts over its averaging period, and so does the recovery. |
| A token bucket that refusals drain | Not built. While it has tokens, the whole flood passes for a round trip. |
| **A window of calls in flight, which a refusal shrinks by 1 and a success grows by 0.1** | Chosen. Responses clock it, and refusals settle at a tenth of the successes. |

A fixed growth of 0.25 was tried first. It needed about 300 ms to regrow after each pause of a server. These are three runs of each later version, with the documented commands, in percent of the capacity:

| Window | Stream, 3 times | Stream, 10 times | HTTP, 3 times | HTTP, 10 times |
| --- | --- | --- | --- | --- |
| Growth of 0.5 | 91, 87, 78 | 87, 25, 86 | 51, 57, 60 | 56, 66, 64 |
| **Growth of 0.1, and of 1 after 100 ms without a failure. A backlog that expires unsent starts the limit.** | 84, 81, 87 | 79, 71, 84 | 64, 72, 52 | 74, 71, 53 |

The run with 25% ended in 4 s without an answer, and its generator fell behind. The guess was that calls expired in the client, so that no refusal renewed the limit. Three runs
without that collapse do not prove it. The other differences are within the noise.

With that window the target of 80% was missed over HTTP, and only about met on the stream. The capacity itself was 14% below that of 0.5.0 on the stream, and 26% over HTTP.
The write path changed too, so the share of the admission in that is unknown.

In stalls on three real servers at 1,500 payments a second, with and without retries, the two servers that were scraped sent no 429. The stalls were pauses of 150 to 500 ms of one, two and all
servers, and a kill. They cost 0 to 0.31 s of traffic, against 0.10 to 0.41 s with 0.5.0, in one run each.

The client had a collapse of its own. Its calls in flight were in a map with linear probing, where consecutive ids form one run that each removal scanned. With a `HashMap`, one client that was
offered 160,000 payments a second completed 72,000 instead of 38,500.

## A window that follows the latency

A gateway for each HTTP thread did not help: HTTP kept 54% and 44% of the capacity, with the servers' processors 70 to 85% busy. A new count showed 15,000 and 61,000 timeouts a second,
about an eighth of the offered rate at both multiples. A window in equilibrium allows only a tenth of the successes, so the limit had to be lapsing. The explanation, which was not traced:
requests wait in the client's pool and in sockets, where the server cannot see them. Timeouts shrank the window until the server refused nothing, the limit ended a second after the last refusal, and the flood passed again.
Before that, the window doubled in each round trip, while a timeout reports an excess only 100 ms later.

| Option | Verdict |
| --- | --- |
| Timestamps of the sockets in the server | Not built. They miss the client's pool and the way back. |
| Keep the limit while the window is full | Not built. Timeouts of a dead shard would keep the window at its minimum for the whole outage. |
| **Grow and shrink the window by each success's queueing delay, and keep the limit while there is such a delay** | Chosen. The client sees every queue, and fast successes beside a dead shard let the limit end. |

The queueing delay is the latency above the lowest since the limit began. That base is measured again whenever the window has at most 8 calls, so a network that becomes slower does not keep the limit.

| Percent of the capacity | Stream, 3 times | Stream, 10 times | HTTP, 3 times | HTTP, 10 times |
| --- | --- | --- | --- | --- |
| Before | 104 | 12 | 54 | 44 |
| After | 96, 127, 67 | 39, 129, 35 | 85, 78, 80 | 74, 69, 78 |
| Before, with `nearestBan` | 103 | 81 | 66 | 69 |
| After, with `nearestBan` | 114 | 118 | 96 | 90 |

The two series did not alternate, and there were other changes between them. The capacity rose from 129,000 to between 140,000 and 237,000 on the stream, and from 47,000 to about 57,000 over HTTP.

**Still below the target:**

- The first second of a spike over HTTP has 40 to 60%. The flood must expire before the window can grow again. Starting the limit at the first slow success would shorten that, but would throttle after every stall.
- At ten times the stream's capacity the generator had to make over 6 million attempts a second, and 45,000 to 115,000 answers a second were late. Its 16 threads counted in shared atomic numbers, and each local refusal
  took the lock that the I/O thread needs for each response. Both are removed now. The table is from before that change, which has not been measured on an idle machine.

## Goodput after the generator's fix

Commit 3f692d51b ran three times on an idle 32-core machine, with the commands of [the manual](../docs/overload.md#measured-goodput). The earlier series ran
separately and not alternately, so the differences are no measured gain. No answer was wrong.

| | Stream, earlier | Stream, 3f692d51b | HTTP, earlier | HTTP, 3f692d51b |
| --- | --- | --- | --- | --- |
| Capacity, thousands of checks a second | 207, 140, 237 | 153, 146, 202 | 57, 58, 55 | 55, 53, 50 |
| Goodput at 3 times, % | 96, 127, 67 | 129, 119, 94 | 85, 78, 80 | 72, 75, 89 |
| Goodput at 10 times, % | 39, 129, 35 | 101, 125, 76 | 74, 69, 78 | 81, 81, 89 |

- At 2 million checks a second, the stream had 76% instead of 39%, and only 549 late answers a second. That supports the guess that the generator had caused the low figures.
- The stream answered 154,000 to 197,000 checks a second in every spike, so its percentages mostly reflect where the ramp ended. The ramp is not monotonic:
  each run had a step at 131,000 to 142,000 a second with only 49,000 to 78,000 in time, and later steps with far more. The cause was not examined.
- HTTP's first second (46 to 64%) explains only part of its misses. The two spikes that missed also had later seconds of 61 to 64%, and 7,700 to 8,600 timeouts a second. No fix was tried.
