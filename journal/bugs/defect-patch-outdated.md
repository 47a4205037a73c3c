# The planted defect for promise 4 no longer applied

- **Found by** an independent model-run check of clients' histories.
- **Symptom.** `checker/defects/run` stopped at its fourth patch.
- **Cause.** `ShardReader.isServing` had gained conditions.
- **Fix.** The patch removes the same condition from the new code. The finder's checker detected that defect.
- **Test.** `checker/defects/run`, which CI does not run.
