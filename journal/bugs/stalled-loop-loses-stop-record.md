# A stall at SIGTERM lost the stop record

- **Found by** an independent model-run test.
- **Symptom.** Beside a dead server, one whose event loop stalled for 3 s or 6 s at `SIGTERM` could not serve after it was recreated.
- **Cause.** After 5 s the drain gave up, and skipped the record. After a shorter stall all contacts had expired, and only peers in contact were probed.
- **Fix.** The drain waits up to 30 s for the loop and for the record's sync. It probes every voter that has not announced its stop, and counts probes instead of time.
- **Cost.** A stop takes 0.2 s longer beside a dead root replica, and 0.8 s without a majority.
- **Test.** `CleanStopTest.writesRecordAfterAllContactsHaveExpired`. The drain's timeout was checked on real processes, with a loop that strace delayed.
