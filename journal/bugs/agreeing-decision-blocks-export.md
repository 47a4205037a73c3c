# A ban decision blocked an export's ban

- **Found by** an independent model-run test of restores and salvages.
- **Symptom.** Restored disks had a ban, which an export lifted. A newer export's ban was then skipped for "the opposite ban decision".
- **Cause.** `BanRecord` let the last decision block an export without comparing their states. They can be equal once another export has replaced the decision.
- **Fix.** A ban decision never blocks a ban. An unban decision blocks an export's unban only if nothing shows where that export has branched,
  because it may then be a copy of the decision that the ban has replaced. `import` lists that node.
- **Cost.** None.
- **Test.** `BanRecordTest.ignoresAgreeingDecisionUnlessUnbanIsUnordered`.
