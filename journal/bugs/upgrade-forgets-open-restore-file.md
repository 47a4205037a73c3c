# After an upgrade, an open restore ended with another cluster's edges

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** Release 0.4.0 had begun a wrong file. After the upgrade, the right export ended the restore.
- **Cause.** The stored state of 0.4.0 has no cluster for an open file, and such files counted as identified.
- **Fix.** They count as unidentified, so a loaded file must contain them.
- **Test.** `RestoreStateTest.continuesARestoreOfRelease040`.
