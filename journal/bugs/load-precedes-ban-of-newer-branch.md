# A load's edges preceded a ban that only one branch had kept

- **Found by:** An independent model-run test of the order of exports.
- **Symptom:** `import --bulk --merge` of two branches' exports published the edges two versions before the ban.
- **Cause:** The load counted a node as unbanned if its last change was the older branch's unban, and so announced no bans.
- **Fix:** It counts every node for which a ban is written.
- **Test:** `ExportInputTest.countsBanThatNewerExportKeepsAgainstOtherBranch`
