# A directory from an abandoned upgrade outvoted two intact servers

**Found by** an independent model-run test of upgrades.

**How it showed.** A cluster was upgraded, went back to 0.3.0 from copies, and was upgraded again while one server had its directory
from the first upgrade. That server led groups, and checks approved banned accounts.

**Cause.** Release 0.3.0 makes no gap when it continues from copies, so the two histories have one lineage, and shared terms. The
abandoned log ended in the highest term, so it was verified at once, and passed its deltas to the others.

**Fix.** A log is not verified while a verified majority has committed positions that contradict it. Only a verified replica that
has not diverged serves deltas. An upgrade also [gets its own lineage](second-upgrade-reuses-terms.md).

**Cost.** None.

**Tests.** `AbandonedLogTest`, `LogRecordTest`.

Two upgrades to 0.4.0 can also have [the same terms](abandoned-directory-with-same-terms.md).
