# A move waited with two of four voters on one machine

- **Found by:** An independent model-run test of the operator's tools.
- **Symptom:** Two hosts each got a second server, and only one of those started. The failure of that host then stopped a shard.
- **Cause:** A voter left before the end of a move only if its zone had gained one, and with fewer than three zones never.
- **Fix:** It also leaves if its machine has gained one. The two still overlap for one commit, as within a zone.
- **Test:** `VoterCountTest.outlastsLossOfMachineWhileMoveWaitsForSecondSuccessor`
