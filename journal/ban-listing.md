# Listing banned members after many unbans

**Problem.** `bannedOnly=true&limit=1` took 3 s after a million unbans, because it walked every member that was ever banned. A page must
cost its size at old versions too, and a merge must stay cheap.

| Option | Verdict |
| --- | --- |
| Unlink a node at its unban | Not built. It serves only the newest version. |
| Skip pointers that reads compress | Not built. The first read still walks the list, and so does one at an older version. |
| **A treap of ban intervals, with the greatest end version in each subtree** | Chosen |

Each ban appends an interval to its label's list, an unban ends it, and a merge concatenates two lists. Lists only grow at their end, so
a label's intervals at version V are contiguous. The search finds the next interval that ends after V, and the first one that is not a
member at V ends the listing. Each operation takes logarithmic time, and an interval takes 33 B.

The order of the listing changed, so a `bannedOnly` cursor of 0.3.0 is refused instead of misread.

On four real servers on a busy host, after a million unbans, the call took 3 to 9 ms at the newest version and 3 to 4 ms at an older one.
