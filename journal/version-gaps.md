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

**Cost.** Versions after a gap take 7 bytes as varints, and an edge run that spans a gap stores that for each later edge.
