# A blocked `lstat` did not count as a stall

- **Found by** a model-run review, and then reproduced by the test below.
- **Symptom.** While a deletion or the measurement of the data directory read the attributes of a file, no call was pending, so a block there was not reported.
- **Cause.** Both walk a tree, whose duration grows with the file count, and so ran outside `PendingFileCalls`.
- **Fix.** A deletion tracks each `lstat` and `open`. The measurement is one tracked call, whose age starts again at each entry.
- **Limit.** The truncation of a deleted file stays untracked, because it has its own thread.
- **Cost.** One map update for each entry.
- **Test.** `PendingFileCallsTest.tracksAttributeReads`.
