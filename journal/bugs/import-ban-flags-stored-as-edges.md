# A ban list with `t`, `Y` or `1` was stored as edges

- **Found by:** An independent model-run test of the importer's latest fixes.
- **Symptom:** PostgreSQL's `account:1<TAB>t`, without `--bans`, joined all listed accounts through the node `t`, with
  exit code 0.
- **Cause:** Key columns were checked only for `true`, `false`, `yes` and `no`.
- **Fix:** They are checked for every spelling of a ban state: letters unless the other keys are letters too, and `0` and
  `1` in a column without a prefix, beside keys that have a type.
- **Cost:** Real keys of that form need `--verbatim-keys`. Still open: `5001,1` equals an edge to the node 1.
- **Test:** `MisreadInputTest.refusesAmbiguousInputBeforeAnyEdge`; `refusesHeaderlessBanListOfNumbersAndFlags` is expected
  to fail
