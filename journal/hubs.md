# Finding hubs without a scan or a counter

**Problem.** In a trial, one junk address linked 812 payments and flagged 344 accounts, and a wrong file flagged 23,893. No call named the
address, and the alert on 20% growth of the giant missed both (0.2% and 7%). The answer must be cheap at billions of edges, and cost a payment nothing.

| Option | Result |
| --- | --- |
| A heavy-hitter sketch of written keys at the gateways | It costs every payment, and counts repeats, which are most edges. It is lost at a restart, and misses loads. |
| A list of each file's largest sources, written with the file | Free to compute, but files of earlier releases lack it. Removed hubs would fill the lists until retention. It knows no versions, so growth needs a second mechanism. |
| **Read the block index that is in memory anyway** | Chosen |

Entries are sorted by node, so a hub begins several consecutive blocks, and the index samples every node in proportion to its degree. It also has each
block's range of versions, which estimates growth. The index cannot see a node below about two blocks, so a call also decodes the smallest runs, up to a million
entries. That makes the selection exact on small graphs. The candidates are then counted exactly, the largest first, until the next estimate cannot enter the result.

**A wrong guess.** The first estimate gave each block the file's average number of entries. On one shard with 6 million edges and a power law it missed 2 of the 20
largest nodes, one with 6,197 edges: a hub's entries share their key, so its blocks hold several times the average, and the search stopped early. The estimate now errs upward. On that shard it
then found all of the 20 largest, and missed 6 of the 100 largest, each below 1,000 edges. Scaling up the decoded runs as a sample did not help (11 missed): most of the budget goes
to the first hashes of one large run, which says nothing about the other nodes.

The measurement for the alert first decoded a million entries too. In a profile at saturation, a window of 15 s that contained it cost 1.7 µs more for each payment, so a
ranking by growth now decodes an eighth of that. That was not profiled again.

A removed hub keeps its blocks. The first version counted each one down to 0 in every call; one seek now shows that its blocks precede its removal.

**Alerts.** Growth alone does not separate junk from a carrier's IP address, which always gains edges. `NewHub` therefore takes only nodes that at least
doubled their degree in 10 minutes. `GiantJump` compares the giant's growth with its own recent rate instead of a fixed share. `AlertRulesIT` feeds both with
series of the trial's sizes; the trial itself was not repeated. The gauges name no key, because a metric would outlive the removal of a customer.
