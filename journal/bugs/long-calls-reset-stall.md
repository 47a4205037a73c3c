# Consecutive long disk calls ended a stall

- **Found by:** An independent model-run test of the fixes for stalled disks.
- **Symptom:** With calls of 7 to 15 s, a load stayed on that disk, and `status` often said `HEALTHY` while every write timed out.
- **Cause:** The disk counted as responsive for the first 4 s of each call.
- **Fix:** A stall lasts 6 s beyond its call, which covers the time that the next one needs to show.
- **Cost:** A server is avoided for 6 s longer.
- **Test:** `StalledDiskTest.reportsStallThroughoutConsecutiveLongCalls`
