# `status` said `DEGRADED` although no write worked

**Found by** an independent model-run test of disk restores.

**Symptom.** After disks from different moments were restored, every write failed while every group had a leader.

**Cause.** The health level ignored suspended groups.

**Fix.** A suspended group makes it `UNAVAILABLE`.

**Test.** `StatusReportTest.reportsSuspendedGroupAsUnavailable`
