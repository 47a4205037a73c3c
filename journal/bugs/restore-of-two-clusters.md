# Exports of two clusters were restored together

- **Found by** an independent model-run test of restores.
- **Symptom.** A directory with both exited with 0, and one cluster's unban hid the other's ban. A wrong file's edges were stored before any
  mismatch showed.
- **Cause.** Versions of different clusters were compared, and a file names its cluster only in its last line.
- **Fix.** `ExportScan` reads the files to their ends first, and `import` refuses a second cluster before it writes. The root records each
  begun file's cluster, and never completes a restore that has two. A pipe that broke before its last line counts as a stranger's
  until a loaded file contains its first line.
- **Cost.** Export files are parsed twice, in parallel. After a wrong pipe, only a new cluster gives an exact restore.
- **Tests.** `RestoreRulesIT.storesNothingOfAnotherClustersFile`, `staysOpenAfter...`, `RestoreModelIT`.
