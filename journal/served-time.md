# Deleting by served time

**Problem.** Expiry and `historyDays` subtracted two readings of the wall clock. All clocks 40 days ahead for 5 s deleted every edge and the whole history. So did 40 days back, because a backward step was taken for a
correction and clamped every later sample for good. A median cannot catch an error that most clocks share.

## What can be known

After 10 days of downtime, clocks that go back by 5 days are either wrong, or end an error of the start. Both runs have the same readings, so every rule that rewrites a time is wrong in one of them. The decision must be reversible.

| Option | Outcome |
| --- | --- |
| Cap a forward step in a running process | Misses a start on wrong hardware clocks, the likeliest cause. Not built. |
| Require readings from a majority of all servers | Stops two wrong clocks of 30, and nothing that all share. Not built: the chosen design covers both. |
| Keep wall times, and add marks of the served time | Guards deletions only. The clamp still backdates versions, and a clock that is years ahead still thins all samples to an hour. Not built. |
| Never correct a time | One start in 2095 freezes all times until then. Not built. |
| **Store samples in served time, and the wall clock as a list of offsets** | A version's age is a subtraction, and a correction changes one small value, which keeps its predecessor. Entries keep their format. |

The served time follows the wall clock while both agree to a second. With the monotonic clock alone, every election and every drift would add an offset, or shift times.

My first version let that second stay as a lead over the monotonic clock. When the median was lost, times then fell 80 ms behind (`VersionTimeTest.ignoresTheWrongClockOfANewLeader`). It also judged two
disagreeing clocks by the leader's own provisional time, so a leader that was ahead confirmed itself.

## What reversibility allowed

[Earlier](version-times.md), a leader without a median logged no time, and two clocks that disagreed gave none, because a wrong choice could delete data. Now it cannot, and the next median repairs it. So both cases have a time.

## Before the finalization

Offsets cannot be logged, and a jump in the samples looks like a time without writes. Waiting for the finalization would stop every purge. Trusting only the leader's own term would stop them whenever leaders change more often than
`historyDays`. At first a leader distrusted the last hour of samples for its first hour, and the finalization took all ages as true. That [deleted early](bugs/clock-error-around-finalization.md), so now no gap between samples counts for more than an hour.

## Cost

- Downtime delays each purge by its length, until it is itself older than the setting. `PurgeDelayed` fires at a day.
- An idle root logs an entry a minute. A change of the leader loses up to that much served time.
- A version costs the root's leader one more binary search of the offsets. Entries have no new bytes.

## What the simulation found

Its seeds with clock steps fail in 15 of 40 on the earlier code, and in 10 of 20 with a planted deletion that is 10% early. They found two bugs of the new code, both after a start on clocks that are behind:

- A downtime below a second later counted as drift, so an edge expired 0.1 s early. In such a term any lead is now a jump.
- The term's first sample shared 100 ms with the last one of the previous term and replaced it. The jump was later put between them, and moved the older version too. Such a term now starts one interval later.

## What an independent model-run test found in this design

| Trigger | Cause | Fix |
| --- | --- | --- |
| A start on clocks that are ahead, then the finalization, then a stall or a second error: every edge expired | The folded jump counted as served, and without a median the wall clock's guard used the cluster's own time | The last median stays the guard. A contradicted gap is never counted, and is corrected as soon as offsets can be logged. |
| A restart after a correction of 25 s misdated all versions since | A downtime of the same size undid the correction | Across terms only a correction of over a day is undone, and an undo can itself be reversed |
| A standby's new leader understated the lag by the old one's clock error | Only wall clocks measured the time since the last entry | It adds its own monotonic time since it applied that entry |
| A current standby refused reads after a backward step | The time stood still, so all increments had one time | It runs at half speed |

The tests are `ClockStepTest.deletesNothingAfterTheFinalizationByAnErrorBeforeIt`, `keepsACorrectionThroughARestartOrARepeatOfTheError` and `StandbyLagTest`.
