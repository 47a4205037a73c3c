# The design of the simulation

## The oracle takes its versions from the export

The model has to know the version of each write, including those that timed out. Reading the root's log would tie the
oracle to the protocol, and would miss an error between the root and the edge store. So the final export supplies the
versions, and is itself checked against the clients' record from both sides: a write is at or below its acknowledged
version, and above every version that a client had seen before it was sent. Component ids are opaque and ties are
allowed, so the model keeps the set of ids that the survivor rule permits and narrows it with each answer.

The cost is that a wrong answer is reported at the end of a seed and not when it happens. Versions, timeouts and
refusals are checked at once.

## Does it find defects?

The first complete run passed 92 of 100 seeds, and the next 1,000 of 1,000, which could as well have meant a weak
oracle. So one line of the product was changed at a time, and seeds 1 to 300 were run.

| Injected defect | Failing seeds, independent faults | With `SHIFTED_MAJORITY` |
| --- | --- | --- |
| Edge scans do not wait for the shard's log | 136 | |
| Reports never expire | 135 | |
| The write-ahead log never syncs | 103 | |
| The heavy cache ignores a gap in the stream | 96 | |
| A fresh read reuses a confirmation up to 5 ms old | 81 | |
| The ban fence ignores a newer write | 55 | |
| The root drops deltas that replicas have not synced | 17 | |
| A read version needs no majority | 9 | |
| Reads ignore the loss of a majority | 5 | |
| The ban fence forgets write ids | 2 | |
| An unverified replica votes | 6 | 11 |
| The volatile marker is ignored | 1 | 6 |
| An old disk is trusted after a reboot | **0** | 2 |
| A follower acknowledges before its sync | **0** | 3 |

The wrong guess was that many overlapping random faults would reach the last two. They need four things in order: a
minority lags, the rest commits, the leader is cut off, and the only other copy is lost. `SHIFTED_MAJORITY` does that
with random timing, group and failure. Its first version still missed the last defect, because the follower had usually
synced by the time it failed; it now slows that disk and crashes the server at the moment of the shift.

Some defects fail 1% of the seeds or fewer, so the 100 seeds of the test suite are a smoke test. A change to replication
or to the protocol needs a few thousand.

## Speed

A file is an array of copy-on-write pages, so a preallocated log segment, a sync and a disk snapshot copy references
and no bytes. An idle server costs one event per timer, not per tick of virtual time. Seeds 1 to 10,000 took 174 s on 11
threads of a 32-core machine that was running other work, which is about 0.2 s of one thread for a seed of 10 virtual
seconds.

## Not covered

- A worker's task runs in one step, so data races between the loop and workers cannot occur. A crash can still strike
  between any two of its disk operations.
- A seed writes about a thousand edges. Limits that are constants (the edge store's merge sizes, the ban fence's 65,536
  keys, the 2,048 items of a scan, admission) are rarely or never reached, and rest on their modules' tests.
- The refusal check covers the shards of a request's own keys and, for fresh reads, the root. It does not cover a
  summary's home shard or the other shards of a listing, and it is off while replicas move.
