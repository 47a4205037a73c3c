# A bulk load waited 10 minutes after a disk restore

- **Found by** an independent model-run test of imports across recoveries.
- **Symptom.** The restored disks lacked the end of the upload. `import` waited until the load expired, and then blamed silent loaders.
- **Cause.** It never checked that its part was still finished.
- **Fix.** It checks each status, and stops with the cause.
- **Test.** `LostVersionIT.failsAfterRestoreOfDiskHasLostEndOfUpload`.
