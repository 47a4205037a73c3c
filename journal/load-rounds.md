# Merging a bulk load with a graph that keeps changing

## Problem

A load's own components are known minutes before it can take effect. Meanwhile payments create keys that the load also
has, merge the components that it joins, and change their sizes and bans. The switch must be exact for the version before
it, the largest component must keep its id, and writes may wait for a second at most. At 181 shards a load that overlaps the
graph touches about a million live labels on each shard, and the first round over them takes seconds.

## Options

The first three were judged on paper and not built.

| Option | Why not |
| --- | --- |
| Repeat the whole merge with the writes paused | The pause grows with the load. With 9 million edges on 3 servers, finding the keys and staging took 1.5 s. |
| Collect the later changes on the coordinator | Fewer barriers, but a second algorithm beside the first round's, and the coordinator's heap grows with the writes during the load. |
| Write all links in the last round, when the survivors are certain | The pause again grows with the number of merged components. |
| One incremental algorithm, whose first round is the change from an empty graph | Chosen |

Three properties make the chosen design incremental:

- A shard's own deltas have everything that its worker needs, because a label's home shard receives its links and light
  summaries. No round asks the root for anything but a version.
- Sizes and banned counts are sums of differences. The survivor is a running maximum, which is exact only because live
  components never shrink. A removal that switches during a load would break this, so an attempt ends when it meets another
  activation.
- Staged links are a mapping in which the last record wins. Plain links cannot be taken back when a small component
  overtakes the survivor between two rounds.

The representative from `PairComponents` is arbitrary, so using it as the root would add a level, and with it a barrier, in
every round. The root is instead the largest of the old roots.

## Measurements

Three servers with six shards on one busy 32-core host, `bench --bulk`. One run each.

| Load | Labeling | Finding keys | Staging | Catch-up | Paused round and switch |
| --- | --- | --- | --- | --- | --- |
| 6 million edges, empty cluster | 1.5 s | 0.2 s | 1.1 s | 26 ms | 29 ms |
| 9 million, of which the first 6 were stored | 1.5 s | 0.2 s | 1.3 s | 34 ms | 123 ms |
| 4 million, beside 5,000 edges/s of checked payments on other keys | 1.1 s | 0.3 s | 0.7 s | 28 ms | 37 ms |
| 5 million, of which the first 4 were stored, beside the same | 1.2 s | 0.4 s | 1.4 s | 124 ms | 98 ms |

The slowest payment during the last two took 123 ms. The timeouts in `SwitchPolicy` follow from the goal of 200 ms and the limit of 1 s, and were not tuned.

## What the simulation found

No seed showed a wrong label, size, banned count or id. The first 200 seeds found three defects around the job:

- A call that first looked up its operation gave its second step a whole new timeout.
- A jump of the root leader's clock failed a load as "silent for 10 minutes".
- A refused batch of a failed load was told that all parts were finished.

Two later seeds, which ran no operation, hung in the repair of a damaged run. A flush had met the damage in its search for
repeats and never ended, the checkpoint waited for the flush, and the restore for the checkpoint.

The first seeds also showed that a recovery of the root, as after a power loss of most of its machines, failed every unfinished
operation. [Receipts](operations.md#surviving-a-recovery-of-the-root) now let it continue.

## Faults on real processes

`check-history record` ran on five servers, with its loads on the keys that its clients write. A script followed the servers'
logs, and killed the coordinator or the root's leader 0 to 10 ms after the catch-up or the paused round had begun. Each of the
17 loads was done in its second attempt. On three servers, `import --bulk` of 2 million edges finished although all servers
were killed and lost their volatile markers, once in the upload and once in the staging. An audit then found no mismatch.
