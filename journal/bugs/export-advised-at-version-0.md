# An older root advised an export at version 0

**Found by** an independent model-run test of restores.

**How it showed.** With disk copies from different moments, the refusal named `version=0`, although every disk had acknowledged edges.

**Cause.** A failed audit withheld the root's last 16 versions, which may have been in flight. A young cluster has no others.

**Fix.** A version whose deltas the root has dropped is certain too, because its leader logs that only for a version that it has
applied. If no version is certain, the refusal [advises a salvage](nothing-to-export-despite-salvage.md).

**Cost.** None. Copies of an idle cluster now lose no version in the export.

**Test.** `RestoredDisksTest.namesExportVersionOfRootWithFewVersions`.
