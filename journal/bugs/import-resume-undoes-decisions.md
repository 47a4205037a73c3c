# A resumed import undid later bans and unbans

- **Found by:** An independent model-run test of the clients.
- **Symptom:** `import --checkpoint` was killed after its bans. An analyst lifted one of them, and banned a node that the list unbans. The
  resumed run reversed both, with exit code 0 and no report.
- **Cause:** Each run based its rows on the current version. Only `--bulk` [remembered its first run](resumed-part-lifts-ban.md).
- **Fix:** The checkpoint has the version at which its first run began. Later runs base their rows on it, and report the skipped nodes.
- **A first version** did so only for files with the same sizes and times, and let an input lift its own earlier ban. An independent
  model-run test undid decisions silently through both exceptions, so they are gone. Another found that a run that began at version 0 gave
  way to the states of its own restore, so it uses version 1.
- **Cost:** One number in format 3 of the checkpoint. A row that was added between the runs can be skipped too, and so can a pipe's unban
  of a node that its first run banned. Each is reported, and another run applies it.
- **Test:** `BanOrderClusterTest.keepsLaterDecisionsWhenCheckpointResumes`, `RestoreRulesIT.appliesBanListOfResumedRunThatBeganInEmptyCluster`
