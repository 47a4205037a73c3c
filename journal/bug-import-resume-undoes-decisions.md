# A resumed import undid later bans and unbans

- **Found by:** An independent model-run test of the clients.
- **Symptom:** `import --checkpoint` was killed after its bans. An analyst lifted one of them, and banned a node that the list unbans. The
  resumed run reversed both, with exit code 0 and no report.
- **Cause:** Each run based its rows on the current version. Only `--bulk` [remembered its first run](bug-resumed-part-lifts-ban.md).
- **Fix:** The checkpoint has the input's id and the version at which its first run began. A run of the same input bases its rows on
  that version, and reports the skipped nodes.
- **Limits:** Changed files are a new decision. So is a pipe's unban
  of a node that the same input bans earlier, which must lift the first run's own ban.
- **Cost:** Two numbers in format 3 of the checkpoint, and one read at the start.
- **Test:** `BanOrderClusterTest.keepsLaterDecisionsWhenCheckpointResumesSameInput`
