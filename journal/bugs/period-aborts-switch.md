# The start of a period of expiry aborted a switch

**Found by** a review of the design.

**Symptom.** With a period shorter than a paused round, every pause of a load or a removal was in vain, and the operation never ended. A longer period aborted one now and then.

**Cause.** A period starts with a version of its own, and the pause held back only reports.

**Fix.** The root's leader starts no period during a pause.

**Cost.** A period can start one pause later, which only makes edges stay longer.

**Test.** `SlowSwitchTest.startsNoPeriodOfExpiryInPause`
