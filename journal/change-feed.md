# The change feed

**Problem.** A consumer must learn of every component that a merge has flagged, once and in order, without state in the cluster and without a cost for checks.

| Option | Outcome |
| --- | --- |
| Derive the events from the stored links when they are read | A link does not say whether its part had a ban, so each would need a lookup at an earlier version. Not built. |
| **A delta record for each flagged part, in its home shard** | The merge step knows the banned counts anyway. Any replica serves the records from its delta history, and a gateway merges the shards by version. |

The price is that the feed starts at the upgrade: earlier versions have no such records, and are a 410.

## Checking it

The oracle's reference graph records the flags of a replay of the history. In half of the simulation's seeds a consumer follows the feed under faults, and its pages must equal that replay.
120 of 120 seeds passed. With defects planted in the flagging and in an increment's list of removed nodes, 8 of 24 seeds failed.

[The manual](../docs/standby.md#measurements) has the latency.
