# Clocks that were behind for 5 s backdated versions for good

**Found by** an independent model-run test, after a review of the design.

**Symptom.** After all clocks were 11 days behind, a read as of 5 days ago showed a ban of today.

**Cause.** A backward step of over a day counted as a correction, and replaced all later samples.

**Fix.** The cluster's time runs on through a backward step. A correction needs a jump that it takes back, changes only [an offset](../served-time.md), and is undone if the clocks return.
A leader without a median now logs its own clock provisionally, and two clocks that disagree no longer make reads of times fail.

**Cost.** After a start on clocks that are ahead, times stay ahead for as long again as that error lasted.

**Test.** `ClockStepTest.keepsTimesThroughAStepOfAllClocks`, `keepsTimesThroughAStartOnWrongClocks`, `answersTimesWithTwoClocksThatDisagree`, `keepsTheTimeOfAVersionWhoseLeaderNeverHadAMedian`
