# A salvage of 0.6.0 could count as an exact copy

- **Found by** a model-run review.
- **Symptom.** After a restore of only such salvages, all of one version, the cluster took increments. An increment's unban could lift a ban that only the salvage had, and that was later.
- **Cause.** Only 0.7.0 marks a salvage's last line.
- **Fix.** A salvage repeats the line of each ban that no version has, and an export repeats none. `import` now takes a repeated ban for the mark.
- **What remains.** Any other salvage of 0.6.0 has the lines of an export of some graph, so no rule can recognize it. It may have further edges, which an increment leaves or removes with their nodes.
- **Cost.** None.
- **Test.** `ExportInputTest.recognizesUnmarkedSalvageByRepeatedBan`
