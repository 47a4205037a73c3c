# An overdue report hid that servers had different tokens

- **Found by** a model-run review of a test that had failed once.
- **Symptom.** `status` named a server with other tokens, and said `HEALTHY` in the next call.
- **Cause.** Only reports of the last 1.5 s were compared. That the failed run had such a delay is inferred.
- **Fix.** A difference stands until every server that is up has a recent report.
- **Test.** `ServerTableTest.keepsDifferenceOfSettingsWhileReportIsOverdue`.
