# A removal of the last increment outlived the promotion

- **Found by** an independent model-run test.
- **Symptom.** A removal that was waiting or running on a standby took effect after `cluster promote`, and deleted edges that the promoted cluster had acknowledged.
- **Cause.** The root checked a removal's import only at its start.
- **Fix.** The root cancels the unfinished removals before any step that makes the cluster writable.
- **Cost.** Such a promotion takes one more root entry.
- **Tests.** `StandbyTest.promotionEndsTheRemovalsOfAnUnfinishedIncrement`.
