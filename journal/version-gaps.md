# Version gaps and component ids

**Problem.** After a forced verification, and in a cluster restored from an export, 17,002 of 42,877 component ids had other
members. An id was its label, and labels count from 1 in every cluster and in every history of one cluster. Gaps in the
version numbers existed only after forcing, and their count was in the version's top 8 bits. Once every power loss and
every restore makes a gap, 255 do not last.

## Ids

An id is now its label and the tag of the *epoch* in which the label was assigned. The first leader draws the first tag at
random, and each gap derives the next. Labels from before the first epoch keep their ids.

| Option | Verdict |
| --- | --- |
| Random bits in the label | 20 bits are free, too few across clusters, and every index and delta would change |
| A tag from the cluster id | A cluster that is founded again from the same configuration repeats its ids |
| An epoch for each term of the root | Exact without looking back, but each election would grow the table and move the version |
| An epoch for each gap, with each shard's label count | Chosen. It costs about 4 bytes for each shard and gap, and nothing for each node. |

An epoch begins at the last *readable* version, not at the gap: the entries in flight at the failure may have been replaced in
the lost history, which then showed the same labels for other components. The root therefore keeps the label counts of its
last 17 versions.

## How far a gap jumps

| Option | Gaps until 2^53 | Two histories of 10^9 versions, each with a gap at the same position |
| --- | --- | --- |
| The next multiple of 2^45 and a random 2^44 (0.3.0) | 255 | Overlap 1 in 9,000 |
| 2^36 and a random 2^40 | About 15,000 | Overlap 1 in 500 |
| The wall clock, at 2,048 versions a millisecond | No limit before 2089 | Never overlap, unless the clock's error exceeds the time between the gaps |

The clock is used. If it is more than 10 minutes behind the version, or before 2021 or after 2089, the second row applies.
The figures are computed. No answer at a readable version depends on the clock.

## How a gateway knows that its table is current

Counting the gaps in the version's high bits is what limited them. A revision number in every message that names a version
would touch the hot path. Instead each gap raises the version by at least 2^22, so a table from version V holds for all
versions below V + 2^22. The root sends it with its stream after each gap, and after 2^21 ordinary versions. A request
compares two numbers.

**Cost.** Versions after a gap take 7 bytes as varints.

## A new cluster begins with a gap

**Problem.** A cluster that was rebuilt from source data counted from 1 again. Of 5,057 pinned reads at versions that had been logged
on its predecessor, all got a 200, and 2,686 had the opposite decision. Only a client that also sent the cluster's id was safe.

| Option | Verdict |
| --- | --- |
| Tell users to log the cluster id with each version | The default stays wrong, and a cluster that is founded again from the same configuration has the same id |
| A first version in the settings | The same configuration repeats it, and every structure that starts at version 0 would need it |
| The root's first leader logs a gap from version 0 | Chosen. It is the mechanism of recoveries, so no reader or format changes. A cluster that already has a version keeps its numbers. |

The earlier cluster's versions then lie inside the gap, and get a 400. Two clusters that are founded within about 4 s of each other can
overlap, with a probability of their version count in 2^22. Without a usable clock, the second row of the table above applies.

The gap also begins a recovery epoch, which all servers must join. That was expected to delay the start. In the simulation, clusters of 3 to 30
servers became ready at the same time as without it, within 10 ms on six seeds each.

**Cost,** in the simulation with default settings, for payments of two edges among 600,000 keys, all servers together:

| Servers, payments a second | Bytes between servers for each payment | Label index | Edge files | Delta history of one shard |
| --- | --- | --- | --- | --- |
| 3, 200 | 1,260 to 1,575 (+25%) | Equal | +0.5% | +1.1% |
| 3, 20,000 | 665 to 703 (+6%) | Equal | +0.5% | +0.04% |
| 9, 20,000 | 1,185 to 1,304 (+10%) | Equal | +0.5% | +0.03% |

The index and the files store versions relative to a base. Messages have them as varints of 7 bytes instead of 2 or 3, and each frame has the epoch's id.
That is 16 to 27 bytes for each frame, and the number of frames, which limits a large cluster, is the same. Every cluster that has been upgraded,
restored or recovered already pays this.
