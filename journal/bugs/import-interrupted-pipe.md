# Ctrl-C on a pipe stored an edge to a truncated key

- **Found by:** An independent model-run test of the clients.
- **Symptom:** In 4 of 12 interruptions of `producer | import`, the cluster kept an edge to `card:685` instead of `card:685…`.
- **Cause:** The signal ended the producer inside a row. The JVM handles signals on a thread of its own, so the parser saw the end of
  the input first and sent that row.
- **Fix:** `import` runs with `-Xrs`, so the kernel ends it with the same signal. A producer can also die alone. Buffered writers and full
  disks stop at a whole block, so a row without a line end at a multiple of 4,096 bytes is a bad row.
- **Cost:** One in 4,096 complete files without a last line end needs that line end. `SIGQUIT` ends `import` instead of printing its threads.
  A cut at another length [stays undetected](import-truncated-last-key.md).
- **Tests:** `PackageIT.leavesTerminationSignalsOfImportToKernel`, `MisreadInputTest.reportsUnterminatedRowAtEndOfBlock`
