# Expiry

**Problem.** The edge store had a rule for expiry and markers for periods, but the root started no period. Connecting them showed two wrong answers that the store's own model could not, because it has neither rounds nor loads without markers.

## A merge hid a renewal from the catch-up

A merge rounds a write that only renews an edge down to the start of its period. The planner's rounds look for the writes after their last version. An edge that was renewed during the plan and then merged
was older than that, so the round missed it: the rule kept the edge, and the labels split it.

| Option | Outcome |
| --- | --- |
| Start a period with each expiry | A later round still misses a write that is rounded to that start. Not built. |
| Round only below the last removal | Without removals, an edge keeps a version for every period. Not built. |
| Round only in periods that have ended, and end none during an expiry | Correct, but 35.1 B an edge instead of under 33 when all edges were repeated in the current period, also on clusters that never expire anything. |
| **The same, only for a period in which an expiry has run** | One more marker. Other clusters pay nothing. |

Dropping a write for a later one needs the same care, or a round counts the edge twice.

## A load's version was dropped

A merge dropped a load's version if an earlier write was in the same period. A store learns of periods from shipments, and a load is none. After an idle time it took the load for part of the old period, and
the next expiry removed edges that had just been loaded. Now only a later write makes a load's version redundant.

## Other choices

- **A period starts with a version of its own,** in an entry of its own. It can then never be a load's version, and an idle cluster's last period still ends. A recovery assumes one version for each entry, so a change of the blocks now gets its own entry too.
- **Six days, not seven.** The API promises a rounding of at most a week, and a start can wait for an expiry.
- **The settings are in the root's state.** In each server's file they would take effect with whichever server leads, so one outdated file could delete data.
- **The oracle cannot require every old edge to go.** A copy that the cluster has sent again may renew it seconds after the acknowledgement. Any removal ends such copies, so the oracle requires it of edges whose writes precede an earlier removal.
