# One set of history rules

**Problem.** The simulation and the black-box checker each had a reference graph and rules for edges, bans, ids, listings and
exports. A comparison by reading showed that they had drifted apart, so each missed defects that the other would report.

| Rule | Simulation | Black-box checker | Now |
| --- | --- | --- | --- |
| The id of a merged component is used again later | Reported | Accepted | Reported |
| Order and repetition of `skippedNodes` | Checked | Only membership | Checked |
| A ban of one node takes effect exactly at its acknowledged version | Used to bound other requests | Not used | Used |
| An acknowledged state is gone at its version, without a concurrent opposite request | Reported | Accepted if it held earlier | Reported |
| A skip in the same version as the opposite request | Reported | Accepted | Reported |
| A skip that only a failed or superseded request explains, after that request's last possible version | Accepted | Reported | Reported |

**Options.**

- The simulation depends on `checker`. Its history would have to become JSON, and its class path would gain an HTTP client.
- `checker` depends on the simulation. That puts the product on the black-box checker's class path.
- A module without dependencies, `oracle`, to which each passes plain values. This was chosen.

The reference graph is the black-box checker's, because it answers for any version in any order and so lets a history
exceed memory. The simulation's replayed versions in ascending order. Freshness and refusal stay with each checker: one has
a virtual clock and knows every outage exactly, and the other has only the bounds of each fault.

**Result.** Both `HistoryCheckerTest` classes keep every planted defect. One correct history of the black-box test had a
skip in the version of the opposite request, which the product cannot produce; it is now a planted defect. Seeds 1 to 150 and
`bin/check-history run --short` pass.
