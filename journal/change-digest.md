# Reading before the version is known

**Problem.** A check ran after the acknowledgement, and a fresh read after the root had confirmed its version. Each then took
a round trip for the label and another for the summary. That was 0.8 ms of a write's p99 on one machine, and 4 of about 20
hops on 200.

## Options

| Option | Verdict |
| --- | --- |
| The root answers the check from its window | Not built. Every report would carry the check's facts, so redundant edges would reach the root, and reads gain nothing. |
| Lookups return a validity interval, and run beside the read-version round | Not built. The replica is behind the confirmed version whenever one commits meanwhile: an estimated 15% of reads on one machine and most on 200. That leaves the p99 as it was. |
| Every server holds all labels | Not built. It doubles the memory of six servers and cannot scale. |
| A Bloom filter of what changed | Not built. A write that merges always hits it, and those are the checks that matter. |
| Each version's frame carries a digest of its changes | Chosen |

## Why it is exact

The digest has every changed summary and every link, exactly, and a 32-bit hash of each created, banned or unbanned key. A
gateway takes a label read at version R through the digests of (R, V]. A matching key hash ends the attempt, and the key is read
again at V, so a collision costs only time.

A check usually names a node that its own write creates. That node was absent at R and exists at V, so one of the digests
holds its creation. If exactly one record matches its hash, that record is the creation. `ChangeDigestTest` checks this with
only 8 distinct hashes.

A fresh read uses the confirmed version, or a later one that the root's leader has published to this gateway. It does not use a
replica's later version, which could have come from a root follower before the leader applied it. A pinned read of that
version could then be refused.

## Cost and gain

A merge adds about 16 bytes to every server's frame, by the format. In a burst that would fill the leader's link, so a version with
over 64 KiB of deltas has no digest, and reads across it take the old path. `repeated_lookups_total` counts them.
[The gain](latency.md#experiments-for-020) on six servers was about a third of a read's time inside the server, and 0.2 to
0.4 ms of a write.
