# The times of versions

**Problem.** A dispute asks what the graph was at a date, and retention and expiry delete by age. Versions had no time. The times must add no frame to a check.

## Where a time is logged

| Option | Outcome |
| --- | --- |
| An entry of its own every 100 ms | It adds frames, and a last entry on every idle cluster. Not built. |
| Each entry has its append time | Free, but too early by the commit's duration, which is seconds if the root's disks stall. A fresh read could then lack a version that is later said to have existed. |
| The commit time, in the next entry | Exact, but lost if the leader dies first. After an outage of all servers the last write would get the time of the restart. |
| **Both** | The append time stands in only for a commit time that was never logged. About 22 B for each entry. |

A sample is the last version of its 100 ms with that version's own time. Rounding up to the end of the interval would make answers final at once, but a ban's time could then lie in the future, which a query refuses.

## Whose clock

The first design kept the running maximum of the leader's clock. A leader that is an hour behind then gives an hour of versions one time. One that is years ahead freezes the times for years, and with
`edgeLifetimeDays` it expires the whole graph. So the health reports, which reach the leader twice a second anyway, now carry each server's clock, and the leader follows their median if its own is over 10 s away.
The tolerance is wide because a delayed report looks like a clock that is behind. Until enough reports have arrived, the leader keeps its readings and converts them later.

If most clocks are wrong, nothing can tell. When they return from more than a day ahead, the future times are set to the present. A clock before the first sample corrects nothing, so a machine that boots in 1970 destroys no times.

### Two clocks that disagree

With two readings that disagreed, the leader first took the earlier one after 2 s, because an early "now" deletes nothing. But it also gave new versions that time. With one of three servers down and a clock
100 days behind, the third server's return made edges of 20 s look 100 days old, and both `edgeLifetimeDays` and `historyDays` deleted them (`ExpiryTest.deletesNothingEarlyByOneOfTwoClocksThatIsBehind`). The last
sample rules out only a clock that is before it. At an upgrade there is none, and after an outage a clock that stood still is not before it.

| Option | Outcome |
| --- | --- |
| The later reading for versions, the earlier one for deletion | Deletes nothing early, but one clock that is years ahead freezes the times, for good if it made the first sample. Not built. |
| The reading that continues the last agreed median | A new leader has none, and a suspended machine continues it exactly. Not built. |
| **Neither** | Reads of times fail until a third clock reports. The commits wait in memory, at most 4,096 of them, and a change of the leader rounds their times up. |

A waiting commit's age is now also bounded by the monotonic clock. Otherwise, setting the leader's clock forward would have moved that commit back by the same step.

### The first versions of a term

A new leader had no median until the periodic reports arrived, and its entries had no time meanwhile. If the root stopped in that window, the next leader gave those versions the time of its own election,
so a read by a time within the outage lacked acknowledged writes (`VersionTimeTest.keepsTheTimeOfAVersionBetweenTwoElections`).

| Option | Outcome |
| --- | --- |
| Log the leader's unchecked clock | The next leader cannot check it afterwards, so one wrong clock could delete data early. Not built. |
| Hold the first entry until the reports arrive | It lengthens every failover. Not built. |
| **Each follower sends its clock when it learns of the leader** | The leader needs a majority's acknowledgements before its first version anyway. One message for each follower and term. |

If those messages are lost while the log's arrive, the window remains until the next reports.

## Size

Samples of 100 ms for a day, seconds for 30 days and then hours would be 3.4 million, or 54 MB as pairs of longs, in each of the root's checkpoints. They are now immutable chunks of differences at about 3 B a sample,
which a checkpoint copies by reference and encodes on its worker. Seconds end after a week, and minutes last for 400 days, because disputes arrive after months and an hour is coarse for them. That is about 2 million samples (computed).
