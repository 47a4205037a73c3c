# The real graph with release 0.7.0

## Questions, written before the runs

One machine has neither a packet cost for each machine nor the tail of many uneven machines, and cannot hold the data.

| Question | Smallest cluster that answers it |
| --- | --- |
| Do an expiry and a retention end, and fit the disk and the memory, at the real graph's data for each server? Do the steps of the large run work? | 9 servers and 2 clients |
| What do the changes to the coordination gain against 0.6.0, each alone? | 120 servers, the fewest with dedicated relays and sparse links, and 14 clients |
| With 2 billion nodes and 15 billion edges, does every check with `nearestBan` get its answer, and where does the time go? What do a splitting removal, an expiry, a retention, a pause of a relay's members and a kill do to the checks at the full rate? | 200 servers and 24 clients |
