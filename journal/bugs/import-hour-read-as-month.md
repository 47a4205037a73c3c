# An hour in a file name was read as a month

- **Found by:** An independent model-run test of the importer's latest fixes.
- **Symptom:** The unban in `bans-30-Nov-2026-10-15-00.csv` overrode the ban in `bans-01-Dec-2026-09-30-00.csv`, with exit
  code 0. So did `11.00.00 AM` against `02.15.00 PM`.
- **Cause:** Anything like a year-first date proved the order, although the rest of the names differed.
- **Fix:** A date proves the order only if the names differ in nothing but numbers, and no number before it decreases.
  The hour 12 of a 12-hour clock proves none. A later test found that this also refused the day in `2027-01-12_09-30am`,
  which now passes.
- **Cost:** Contradicting lists in a directory, such as `north-2026-12-01.csv` and `south-2027-01-05.csv`, need
  `--oldest-first`.
- **Test:** `InputOrderTest.needsOptionIfNamesDoNotStateOrder`, `ordersDatesThatStartWithYear`
