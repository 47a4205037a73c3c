# An import's requests outlived a disk restore that had lost its earlier writes

- **Found by** an independent model-run test of [the fix for lost versions](import-ignores-disk-restore.md).
- **Symptom.** On three servers, a proxy held one request of `import` while all disks were restored. A check then approved a banned account's card:

  | The disks lacked | The held request | The wrong answer lasted |
  | --- | --- | --- |
  | The beginning of the restore | The first edges | Until the run wrote its bans. It did not notice the loss. |
  | The bans of a live import | The first edges | For good, and `import` exited with 1 |
  | The bans of the restore | `finish-files` | For good, and `import` exited with 1 |

- **Cause.** The run verified its versions before and after a request, and the server applied the request to whichever history it had. No version stood for the beginning of the restore.
- **Fix.** Edges and `finish-files` carry `Stitchgraph-Required-Version`, a version that contains the run's earlier writes. The server refuses them if its history
  lacks it (`VersionCheck`). The check holds until the write, because a server joins no history that lacks a version which it knows.
  The run reads a version between two `begin-file` calls that return the same restore, and counts it as acknowledged. A bulk load verifies it once the load exists.
- **Corrections.** An independent model-run test of this fix found that the last `finish-part` of a bulk load released its edges without the header. It also made a run fail without a loss, when the ends of two restores had skipped its version.
  And the version preceded `begin-bans`, so an older export could still end the restore. All three are fixed: a case of the tests below, `LostVersionIT.labelsNoLoadAfterLossOfItsBan` and `acceptsRequiredVersionThatEndsOfTwoRestoresHaveSkipped`.
- **Rejected.** A query parameter, for which the servers of earlier releases refuse a request. The restore's id, which does not cover a live import's bans.
- **Cost.** Two more calls in a restore's run, and up to one confirmation by the root for each batch of edges. A proxy that removes the header removes the check.
- **Tests.** `LostVersionIT.storesNoEdgeAfterLossOfItsRestoreOrBan`, `keepsRestoreOpenAfterLossBeforeCall` and `acceptsRequiredVersionThatOnlyEndOfRestoreHasSkipped`.
