# Checking removals without an algorithm for splits

**Problem.** The oracle took one final export as the truth: each edge had one first version, and components only grew. After a
removal, the final export lacks the removed edges, and an edge can have several lifetimes.

| Option | Result |
| --- | --- |
| Derive the removed edges from the requests alone | Impossible in general. An unacknowledged write may or may not have stored an edge, which decides what the undoing of a load keeps. |
| Export every version | Exact, but a simulated run has thousands of versions. |
| **Export the version before each removal, and the last one** | Chosen. Between two removals the graph only grows, so one export gives every version of that segment. |

The difference between two neighboring exports is what the removal really took. `RemovalChecker` compares it with a verdict for each
edge: certain, possible or never. Only the undoing of a load has the middle verdict. Each segment gets a new union-find from its
surviving edges, so the model shares no idea with a planner that searches for the parts of a split.

**Ids.** The earlier rule let a period take any id of its ancestors. Two parts of one split would both have passed it. Now a period that
reuses an id must descend from the last period that had it, which is the same rule as before while components only merge.

**Decisions where the interface is silent.** The removal of an existing node counts as an unban at its version, so a ban that is based on an
earlier version skips the node. Otherwise the client's late retry of a ban would create the node again. An edge that two loads have stored
may go once both are undone.

**Evidence.** `ModelStore` is a sequential store that searches for its components after every change. The oracle accepts 300 of its random
histories, and reports each of 13 planted defects with the expected message. Expiry by date is not modeled, because versions have no times yet.
