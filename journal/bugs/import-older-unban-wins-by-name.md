# File names were misread as an order of ban lists

- **Found by:** An independent model-run test of restores and imports.
- **Symptom:** `region2/bans-2026-12-01.csv` overrode `region1/bans-2027-01-05.csv`, and `bans-311226.csv` overrode
  `bans-010127.csv`. Conversely, `bans-2026-12-30_2015.csv` before `bans-2026-12-31_0900.csv` was refused, and no option
  accepted it.
- **Cause:** The order of the names was trusted unless a pattern for day-first dates matched, and only one part of each
  path was compared.
- **Fix:** Those patterns are gone. Only a year-first date is read as a date, anywhere in the path. Other numbers state
  an order only if every ranking of their parts gives the same one. `--oldest-first` states any other order.
- **Cost:** Lists that contradict each other need the option if only numbered subdirectories or Unix times order them. A
  counter that restarts or runs backward, such as a date without its year, still cannot be told from one that grows.
- **Test:** `InputOrderTest`
