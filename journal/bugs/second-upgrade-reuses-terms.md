# A second upgrade reused the terms of an abandoned one

**Found by** an independent model-run test of the separation of histories.

**How it showed.** A cluster was upgraded, went back to 0.3.0, and was upgraded again. A server that returned with its directory from the
first upgrade was verified, and showed banned components as clean. After rolling reboots in the first upgrade, its generations
instead marked the intact disks as lost.

**Cause.** Both upgrades added 32 to nearly the same terms and made no gap, so equal positions held different entries in one lineage.

**Fix.** An upgrade raises the terms as a recovery does. The root audits the cluster and logs a gap to a random version, so each upgrade
has its own lineage. A random term increment was rejected: terms have too few bits, and a higher abandoned term would win elections.

**Cost.** The first start waits for a leader of every shard, and up to 8 s for a server that is down. The version jumps, as after a
power loss. Every earlier version and component id stays.

**Tests.** `ReleasedDataIT`, `LogRecordTest`.
