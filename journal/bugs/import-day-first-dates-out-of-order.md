# An older ban list overrode a newer one

- **Found by:** An independent model-run test of `import`.
- **Symptom:** In a directory, `bans-31-12-2026.csv` overrode `bans-01-01-2027.csv`.
- **Cause:** The first differing number of two names was taken for the most significant one.
- **Fix:** Numbers state an order only if none decreases, or if a year leads them. Otherwise opposite rows stop the
  import.
- **Cost:** Such files must be imported one at a time if they contradict each other.
- **Test:** `InputOrderTest.refusesOppositeRowsOfDatesThatEndWithYear`
