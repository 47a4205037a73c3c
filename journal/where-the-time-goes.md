# Where the time goes on 200 machines

## Questions, written before the runs

One machine has neither a packet cost for each machine nor the tail of many uneven machines, so it cannot answer these.

| Question | Smallest cluster that answers it |
| --- | --- |
| Is the p99 on 18 servers in three zones, 2 ms apart, at most 0.8 times that of 0.5.0? | 18 servers of 8 vCPUs and 6 clients |
| Do a load with reverse entries and its disk use fit a machine, at the real graph's data for each server? This rehearses the large run. | 9 servers and 2 clients |
| Is the p99 of 36 servers at most 0.7 times that of 0.5.0 on 200? That decides whether the tiers are split. What are both on 200, the burst, and the gap after a kill? | 200 servers and 24 clients |
| With 2 billion nodes and 15 billion edges, where does a check's time go, how far is it from the limit, and what breaks first? | The same, afterwards |
