# One payment disabled the protection of a restore

- **Found by** an independent model-run test of the documented limits.
- **Symptom.** With one edge in the new cluster, checks were answered from the half-restored graph.
- **Cause.** A restore began only in a cluster without nodes.
- **Fix.** It also begins for an export from outside the cluster's history, unless a restore has ended there or `--merge` is given. The id
  alone cannot tell: files of 0.3.0 have none, a pipe has it last, and a deployment keeps it on empty disks. So `import` also reads the
  export's first records from the cluster. The versions from before the restore stay readable.
- **Cost.** Adding another cluster's export to a live cluster that was never restored needs `--merge`, or it refuses reads meanwhile.
- **Tests.** `RestoreRulesIT` (`beginsAfterAPayment...`, `keepsAnsweringDuringItsOwnExportAndAMerge`), `RestoreTest`, `RestoreModelIT`.
