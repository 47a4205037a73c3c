# The leads of 0.4.0

Model-run reviews of the code and the journal of 0.4.0 listed these suspicions. Runs were on one busy machine, once each.

| Lead | Outcome |
| --- | --- |
| **Losses and wrong answers** | |
| A snapshot with memory defeats the marker | Known issue: `DiskVerificationTest.waitsAfterRollbackOfDiskTogetherWithMemory` ([why](bugs/loss-without-trace.md)) |
| An audit passes although writes are lost, after forcing or with old disks | Known issue: `ForcedVerificationTest.suspendsWhenOnlySurvivorMissedWrites` ([why](bugs/loss-without-trace.md)) |
| A late server with the lost writes loses its files; committed entries are overwritten | Fixed: [late-server-deletes-restored-shards](bugs/late-server-deletes-restored-shards.md), [checkpoint-overwrites-committed-entries](bugs/checkpoint-overwrites-committed-entries.md) |
| A pinned read of a withheld version | Fixed: [pinned-read-of-withheld-version](bugs/pinned-read-of-withheld-version.md) |
| A failed audit advises too old an export | Fixed: [export-advised-at-version-0](bugs/export-advised-at-version-0.md). Versions that may have been in flight are still withheld. The shard's audit: [fixed too](bugs/salvage-omits-last-writes.md). |
| Version numbers return after a gap with a wrong clock | Known issue: `ComponentIdTest.skipsVersionsOfLostHistoryAfterClockHasGoneBack` ([why](bugs/open-leads.md)) |
| A delayed unban undoes a ban | Fixed: [abandoned-unban-undoes-ban](bugs/abandoned-unban-undoes-ban.md). Behind a proxy, known issue: `BanOrderTest.unbanThatWasDelayedBeforeItsServerDoesNotUndoLaterBan`. |
| A late copy makes the opposite request be skipped | Fixed: [late-copy-skips-ban-change](bugs/late-copy-skips-ban-change.md) |
| Files of 0.3.0 end a restore with one shard or mixed versions | Fixed: [restore-ends-without-a-shard](bugs/restore-ends-without-a-shard.md) |
| A wrong file's edges are stored before the mismatch shows | Fixed: [restore-of-two-clusters](bugs/restore-of-two-clusters.md). A pipe's still are, and the restore then stays open. |
| A cut-off server answers reads after a restore has begun | Known issue: `RestoreTest.refusesStaleReadOnAServerThatWasCutOffBeforeTheBeginning` ([why](bugs/open-leads.md)) |
| A load's edges precede its bans; a batch races the seal | Fixed: [load-edges-before-bans](bugs/load-edges-before-bans.md), [load-batch-races-seal](bugs/load-batch-races-seal.md) |
| `import` stores counts, timestamps, formatted numbers or a Markdown fence | Fixed: [numeric-first-line-stored](bugs/numeric-first-line-stored.md), [json-formatted-numbers](bugs/json-formatted-numbers.md), [markdown-fence-banned](bugs/markdown-fence-banned.md) |
| The list of placeholders lacks markers | Fixed: [missing-value-markers-accepted](bugs/missing-value-markers-accepted.md) |
| `ban -hKEY`; the example's invalid UTF-8 and blank lines | Fixed: [key-taken-for-help-option](bugs/key-taken-for-help-option.md) |
| Back in the console shows an old answer | Fixed: [console-stale-state](bugs/console-stale-state.md) |
| A stale read's lag omits the time in the socket | Refuted as a defect. A client that read its socket 2 s late got `lagMillis` 33 and missed a ban from 1 s after its request. The answer was right when it was sent, and no server can bound a client's delay. docs/api.md now names that moment. |
| The status omits large components | Fixed: [status-skips-largest-components](bugs/status-skips-largest-components.md) |
| Repeated edges and reads succeed for 2 s without a majority | Known issue: `AvailabilityLimitsTest.refusesReadRightAfterShardHasLostItsMajority` ([why](bugs/service-does-not-follow-majority.md)) |
| The upgrade's manifests vouch for damage | Refuted. Bits were flipped in files of 0.3.0: runs or histories on two of three servers, and checkpoints of a shard or the root on one. Reads and exports were exact after the upgrade. For the runs that held also after two servers had been emptied in turn. |
| Damage meets on several replicas | Repaired on two. On all three, [known issue](bugs/damage-on-every-replica.md). |
| A damaged last log batch passes for a torn write | Refuted. With the only other copy of an acknowledged write stopped, requests got a 503, with or without the marker. The write was there once that copy returned. |
| A label snapshot is copied without a lock | Refuted. Only a load's stage bypasses the undo log, for bytes that are hidden or already logged. About 40 snapshots beside writes and six loads, and six kills of all servers, gave no wrong size in 180,000 reads and no mismatch in an audit. The run had no bans. |
| One flagged answer in 2.4 million on 0.2.0; 9,957 flagged checks on 200 machines | Not tried: the records are lost |
| **Access** | |
| The write token can end an incomplete restore through `finish-files` | Refuted as an escalation. The call does it (200, while `DELETE /v1/admin/restore` is a 403). But that token must be able to complete a restore, a server cannot check the caller's files, and the token can lift every ban anyway. |
| One peer's word removes or admits a server; ids that 0.3.0 removed | Fixed: [removal-by-one-peer](bugs/removal-by-one-peer.md), [id-removed-under-0.3.0-is-reused](bugs/id-removed-under-0.3.0-is-reused.md) |
| `add-server` once reused an id that 0.4.0 had just removed | Not reproduced in three rounds of addition, removal, restart and deletion of that server's directory, all with 0.5.0. The root logs a removed id before it answers. |
| Netty's allocator race and TLS key updates | Fixed: [netty-defects](bugs/netty-defects.md) |
| Invisible characters are printed | Fixed: [invisible-characters](bugs/invisible-characters.md) |
| The old certificate name is accepted by its issuer's name | Refuted. Peers refused that name from an untrusted CA with the cluster CA's subject, and a server did not start with it from another trusted CA. The cluster's own CA worked. A trusted CA could issue the new name anyway. |
| **Crashes, hangs and outages** | |
| A write of 10,000 edges failed for 40 s after an upgrade with 4,096 shards | One cause is fixed: [append-retries-stall-cluster](bugs/append-retries-stall-cluster.md). The rest is speed only: after that upgrade on three servers with 2 cores each, such writes took 5 to 8 s, and some got a 503 or timed out. |
| An upload got 503s for 2 minutes; `ChunkAppender` ignores the heap | Fixed: [concurrent-batches-all-time-out](bugs/concurrent-batches-all-time-out.md), [operations-exhaust-heap](bugs/operations-exhaust-heap.md) |
| Transfers and a load's reader have no bound for the server | Fixed: [catch-up-exhausts-heap](bugs/catch-up-exhausts-heap.md), [operations-exhaust-heap](bugs/operations-exhaust-heap.md) |
| Native memory of removed replicas waits for a collection | Fixed: [native-memory-of-moved-replicas](bugs/native-memory-of-moved-replicas.md) |
| Cancelled loads raise resident memory; `LoadCapacity` underestimates | Fixed: [failed-loads-keep-index-memory](bugs/failed-loads-keep-index-memory.md) |
| Resident memory exceeds 768 MiB | Not reproduced: at most 719 MiB with the minimum heap, after 150,000 edges with keys of 230 bytes, without the warm-up. The paused server and an enforced limit were not tried. One cause is fixed: [partial-tls-records](bugs/partial-tls-records.md). |
| A replica never catches up under load | Not reproduced: a server that was emptied at 1.3 million edges was ready after 18 s, beside a closed loop of 54,000 edges of new nodes a second. More than 2 MiB in a round trip was not tried, and [that limit](catch-up.md) remains. |
| A log entry above 16 MiB | Refuted for writes: `Appends` splits a batch at 256 KiB, summaries included, and a leader ends an entry at 1 MiB. Another route is fixed: [load-switch-exceeds-log-entry](bugs/load-switch-exceeds-log-entry.md). |
| A TLS client that half-closes gets no response | Fixed: [close-notify-drops-responses](bugs/close-notify-drops-responses.md) |
| One full server and an added one that does not run give a 429 | Fixed: [full-voters-stopped-during-move](bugs/full-voters-stopped-during-move.md) |
| Removals wait for down servers, or keep a dead voter; one zone has half of the voters | Fixed: [removal-counts-dead-voter](bugs/removal-counts-dead-voter.md), [root-majority-in-one-zone](bugs/root-majority-in-one-zone.md). Within a zone, known issue: `VoterCountTest.outlastsLossOfZoneAtEveryStepOfMoveWithinIt`. |
| A failed `add-server` blocks its repetition | Fixed: [failed-addition-blocks-repeat](bugs/failed-addition-blocks-repeat.md) |
| An abandoned server reaches the root's voters first | Fixed for a member's [placement](bugs/placement-of-abandoned-upgrade.md) and [lineage](bugs/lineage-joined-on-word-of-one-peer.md). Not reproduced with a server that an abandoned upgrade to 0.4.0 or 0.5.0 had added, or with the lineage of 0.5.0: the intact servers kept epoch 0 and were exact. |
| A returning server waits 20 s | Speed only. It takes that long if every server that it knows has been removed, because until then restored disks may be recovering beside servers of their abandoned history. It then serves by itself: `AbandonedUpgradeTest.rejoinsAfterEveryKnownServerWasReplaced`. |
| A restarting server blocks replacement | Fixed: [restarting-server-blocks-replacement](bugs/restarting-server-blocks-replacement.md) |
| A gateway, follower or learner that is cut from its leader | Fixed: [one-cut-link](bugs/one-cut-link.md), [restartable-with-cut-link](bugs/restartable-with-cut-link.md) |
| A root of three stops after a reboot beside a dead server | Known issue: `AvailabilityLimitsTest.resumesRootOfThreeAfterRebootBesideDeadServer` ([why](bugs/service-does-not-follow-majority.md)) |
| `ENOSPC` from `unlink`; a deleted run file | Fixed: [deleted-run-file-stops-server](bugs/deleted-run-file-stops-server.md) |
| A loader's heartbeats stop | Fixed: [load-heartbeats-stop](bugs/load-heartbeats-stop.md) |
| Unread gRPC streams stall others; an old backlog times out a ban | Fixed: [unread-grpc-responses](bugs/unread-grpc-responses.md), [abandoned-unban-undoes-ban](bugs/abandoned-unban-undoes-ban.md) |
| `finish-files` is quadratic; names are limited in bytes | Fixed: [finish-files-quadratic](bugs/finish-files-quadratic.md), [operation-name-length](bugs/operation-name-length.md) |
| A removed replica's files stay for 60 s | Fixed: [scratch-files-deleted-by-timer](bugs/scratch-files-deleted-by-timer.md) |
| `status` says `DEGRADED` although no write works | Fixed: [status-hid-suspended-groups](bugs/status-hid-suspended-groups.md) |
| `verify` ended without a result | Fixed: [verify-stalls-export](bugs/verify-stalls-export.md) |
| Certificates, checkpoints and retired configurations are not synced | Fixed: `Deployment`, `Checkpoint` and `ClusterDirectory` sync their directories. No test. |
| The salvage with one old shard cannot end its restore | Fixed in docs/operations.md, which names `end-restore`. In a run, `import` of two versions exited with 1 and named that command, after which reads were answered. |
| A whole export of 0.3.0 can leave the restore open | Kept: it has [no proof](bugs/restore-ends-without-a-shard.md) of being whole, so it needs `--completes-restore` |
| Unbans of absent keys use disk for good | Fixed in docs/sizing.md: 1 million took 16 MB of each replica's edge store. `basedOnVersion` needs these records. |
| Going back to 0.3.0 needs its own `import` and the old certificates | Fixed in docs/upgrading.md: [going-back-loses-ban](bugs/going-back-loses-ban.md). The step for renewed certificates was not run. |
| A failed sync stops a server | Refuted as a defect: a sync cannot be repeated safely, and docs/operations.md has the exit. After `EIO` or `ENOSPC` in the log, a history or a checkpoint, the others took every write, and the restarted server was exact. |
| An exhausted reserve stops a server | Refuted as a crash. Beside a process that took every free block, the server kept running. With an empty reserve its start waited until there was space, and it was then exact. The others took writes throughout. |
| A blocked write or sync is no stalled disk | Fixed: [stalled-disk-blocks-audit](bugs/stalled-disk-blocks-audit.md) |
| Replacing a live server beside a dead one leaves a move unfinished | Known issue: `VoterCountTest.replacesLiveServerBesideDeadOne` ([why](bugs/replacement-waits-for-dead-server.md)) |
| The edge store exceeds its disk bound under load | Not reproduced: 2 million new edges peaked at 1.06 times their size at rest, and 12 million repeats at 270,000 a second added nothing. Higher rates were not tried. |
| A pinned read of a heavy component needs one more shard | Refuted as a defect: docs/api.md names the summary's shard as needed. Without that shard, a restarted gateway refused 16 of 31 versions and another none. Every answer was exact. |
| An admitted request gets a 429 in its body | Refuted as a defect. Of 16 concurrent bodies of 5 MB with the minimum heap, one succeeded, and 15 got the documented 429 with `Retry-After`. |
| A striped archive needs both peers | Refuted. With one of them dead, the returning replica took a checkpoint, and a write succeeded 8 s after its start. |
| Idle gRPC streams are in no budget | `ClientBuffers` counts them: of 300,000, it kept 9,900. Their connections are fixed: [idle-connections-exhaust-heap](bugs/idle-connections-exhaust-heap.md). |
| A firewall makes a restart look like an outage | Speed only, by reading: `OutageProbe` decides only whether the port opens before the warm-up. Not run. |
| Repeated faults restart a load's labeling | Known issue: `BulkLoadTest.finishesWhileServersRestartInTurn` ([why](bugs/load-waits-during-restarts.md)). One case is fixed: [two-full-servers-stall-load](bugs/two-full-servers-stall-load.md). |
| `add-server` without a response among 26 servers | Not reproduced: five calls of `POST /v1/admin/servers` took at most 0.24 s, on 26 idle servers with 4 cores in total |
| 503s of cold servers among 1,000; a stalled replacement among 200 | Not tried: they need more memory and cores than the runs had |
| A ban once got a 504 outside any fault | Not reproduced: 31,000 bans and unbans beside as many edge writes all succeeded, within 0.28 s |
| Gaps of 3 to 11 s, one failed request and a lost leadership, each seen once without a cause | Not tried |
| Checks beside bulk traffic or a load's switch; ban flips of one key; failover under saturation or packet loss; stale reads below the latency; `setHttpOnly` after the warm-up; hubs; detection of slow servers; a slow root follower; root backlogs; pauses in removals and starts | Speed only |
