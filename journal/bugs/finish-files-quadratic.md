# A call with many files blocked the root's leader

- **Found by** a model-run reading of the code.
- **Symptom.** `finish-files` with 10,000 versions took 1.8 s on the event loop.
- **Cause.** Each file copied and searched all lists of the restore's state.
- **Fix.** One pass applies all files through maps.
- **Tests.** `RestoreStateTest.appliesManyFilesInLinearTime`.
