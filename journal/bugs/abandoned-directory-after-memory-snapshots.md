# A directory of an abandoned run served its writes

- **Found by** the simulation, when [the migration](../migration.md) replaced the check at every start.
- **Symptom.** Every server resumed from a snapshot with its memory. One later started with its directory from the abandoned run, was admitted, and answered with the abandoned nodes.
- **Cause.** Both runs had the same stamp, epochs, terms and versions, and nothing compared their content.
- **Fix.** [Checksums of the logs and of the labels](../log-checksums.md), from cluster version 7 on.
- **Cost.** A CRC32C of each entry on each replica, and 8 bytes for each position in a message. After a start, a shard answers once a majority has loaded its labels, instead of one replica.
- **Tests.** In `AbandonedUpgradeTest`: `servesNothingFromAbandonedDirectoryWithSameTerms`, `isolatesAbandonedDirectory` and `isolatesAbandonedDirectoryWithSameLabels`.
