# Changes to existing tests

A fault test that fails is never loosened, and one that is wrong is replaced with one as strict. A model that wrote none of the
changes read every test, oracle and checker file that lost or changed lines from 0.4.0 (be3d480) to 55e804f.

## From 0.6.0 to 0.7.0

The verdicts are those of models that wrote none of the changes.

| Test | Change | Verdict |
| --- | --- | --- |
| `CleanStopTest`, an emptied confirmer | The group needs `force-verify`, where it recovered with all voters | **Less available, and safer.** The old expectation was the [loss](bugs/stop-record-beside-emptied-confirmer.md). |
| `Oracle.addImpliedUnbans` | Only the removal of a banned node is an unban | Follows the changed promise. A history with leaders of 0.6.0 can violate it. |
| `SearchClient`, `PathChecker` | Accept `FAILED_PRECONDITION` from the search of a blocked key | **Was looser than necessary, tightened:** it accepted a block that had ended. After a write with a skipped edge, it still does. |
| `ExpiryTest`, all clocks far ahead | The edges must stay, and go once a lifetime has really passed | Stricter |
| `SimulatedDiskTest`, `DamageTest` | A handle whose name is gone throws, unless a test has deleted the file | Stricter, apart from [one case](simulation-gaps.md#open) |
| `RemovalWorkload` | A range from version 0 ends at 1, because the rest is refused | The same draws and the same edges |
| `MigrationTest`, `VersionTimeTest`, `FinalizationTest` | The stamp's copy is removed too; a helper moved; version 7 | As strict, or stricter |
| `BulkLoadTest.abortsPauseThatSlowServerOutlasts` | The servers become slow at the first pause, because that now allows for the measured rounds | The same assertions |
| `UploadTest`, concurrent batches | The timeout follows the fastest of five batches instead of one | The same assertions. One sample ranged from 55 to 113 ms, and with a slow one nothing timed out. It passes on six seeds. |
| `AccessControlTest` | Forbids `result=OK` only in audit lines, because the line of a slow request has it too | As strict |
| `HistoryDaysWorkload`, `GraphCallsTest` | Every write is checked at 99% of the duration; an export's lines have more fields | Stricter |
| `BanCommandTest` | An absent node counts as 0 | **Lost a positive count beside a skip; restored** |
| `BanRedeliveryIT`, a recreated topic | Expects the rewind | **Lost the case that begins at offset 0; restored.** It now follows a rewind as the task does. |
| `ReleasedClusterIT` | Has 0.6.0, and finalizes before its kill | As strict. `RollingUpgradeIT` restarts an unfinalized cluster. |
| `BanOrderClusterTest`, a resumed checkpoint | Expects exit code 1 and the report of the skipped ban, as the changelog says, and also that the new ban is stored | Stricter |

A second reader found that the first of the two restorations has a positive count only for bans, and that the second accepted any rewind. That now expects the exact one. `FailoverTest.hedgesPastTwoUnresponsiveServersAndThenAvoidsThem` of `client` failed once at a load average above 100, and is unchanged.

A later reading covered every test, oracle, workload and planted defect that lost or changed lines from 90625a18 to 809838f3.

| Test | Change | Verdict |
| --- | --- | --- |
| `SearchTest` | Ran only without the ball filter | **Lost the default configuration; restored.** Each case runs both ways, apart from the overload, which pruned searches do not cause. |
| `ReadWindowTest` | Runs without the ball filter | As strict for the unpruned reads that it measures. With the filter, its case of overload fails. |
| `SearchTest.findsBanAfterRemovalAndLoadsNothing` | One load of the ban filter instead of two | Stricter. The reload was the [defect](bugs/removal-resets-searches.md), and a gap in the stream still tests one. |
| `SplitTest`, `RemovalOperationTest` | A local plan takes the fence, and `LOCAL_PAUSED` the pause | As strict where a case runs with every planner. **Others lost the pause; restored** for all of `SplitTest`, the edges that split nothing, and the undoing of a load beside writes. |
| `SlowSwitchTest`, slow links | The limits on the pause apply to `LOCAL_PAUSED` | The same limits. **The fence's case lacked the oracle and two round trips; restored.** At 500 ms the local planners keep their 90 s, and the new case of the full one has 150 s. |
| `ClockStepTest.countsTheAgeThatVersionsHaveAtTheFinalization` | A write every 55 minutes instead of a downtime of 90 days | **Looser, as the [fix](bugs/clock-error-around-finalization.md) requires:** a downtime no longer counts, and a purge may be two hours late. It also set the duration only after the finalization; that order is restored. |
| `BackupRelayTest`, new in this range | Under 30 direct answers of the root instead of under 5 | **Looser, not restored.** The root now answers the reports that precede a hedge. The change's own runs had 5 and 12, and 236 without any suppression. The limit on latency is the same. |
| `RemovalWorkload`, `OperationWorkload` | In about half of the seeds, up to two of three removals and the first edges of a load are those of paths to bans | **Lighter for the other kinds of removal, not restored:** they share the limit of 16. The checker adds its paths to its former requests. |
| `Simulation` | Two thirds of the seeds prune every search that they can | The same oracle. Fewer seeds search without the filter. |
| `TestCluster` of `replication` | Always has the log's checksums | **Lost the log before a finalization, not restored.** The module's tests passed once without checksums. Simulated clusters before their finalization still have such logs. |
| `SearchSample` | Omits components without a ban, and an answer whose version has expired | **Looser in two ways.** The omitted answers rest on the check of `bannedCount`. `VERSION_EXPIRED` is accepted without proof of a retention, though not counted as verified. Stricter for large components, which have their own samples. |
| `RemovedIdsTest`, an id without a record | The expected failure is deleted | **A weaker requirement:** the id can be used again, because no data tells it from an unused one. `MigrationTest` requires that the old directory is refused. |
| `BanRedeliveryIT`, a copied unban | A real export and increment instead of direct writes | As strict, and no longer an expected failure. The old setup equalled an analyst's later unban. |
| `BanRedeliveryIT`, `SinkWorkerIT` | Two cases set the isolation level | As strict. The default has its own case. |
| `BanRulesIT`, the undoing of a pipe | The proxy refuses the export | The same assertions, for the fallback. The normal case has a new test. |
| `GrpcStreamTest`, a drain | Waits until both threads have begun it | The same assertions |
| `RemovalCatchUpTest`, `PathChecker` | Exactly one attempt, which subsumes a deleted case; equal choices among shortest paths | Stricter |
| `AbandonedUpgradeTest`, `BackupAccessTest`, `DiskReserveTest`, `RecreatedServerTest`, `SalvageTest` | One case of each is no longer an expected failure | Stricter, with the same steps |
| Planted defect 4, `TrafficMeter`, `SimulatedNetwork`, and callers of changed constructors | Follow the code | The same defect, values and draws |

## From 0.5.0 to 0.6.0

| Test | Change |
| --- | --- |
| `BanChecker` | The rule for abandoned requests went with the [250 ms window](ban-fencing.md#an-unban-needs-a-version), and so did its exemption for predecessors, which was the looser case. Every unban is now judged by the exact rule for `basedOnVersion`. |
| `BanArrivalTest`, `ArrivalLogTest`, `VersionTimelineTest`, and the cases for cancelled, pipelined and parked requests in `BanOrderTest`, `HistoryCheckerTest`, `GrpcStreamTest`, `TlsTest` and `HttpFramingTest` | Deleted with the code that they tested. The delayed unbans of `BanOrderTest` now have a version, and must be skipped instead of refused. |
| `BanOrderTest.doesNotStarveOppositeRequests` | An unban among 1,000 bans of its key may now be skipped. Every request must still succeed, no ban may be skipped, and the oracle checks each skip. |
| `ScriptedFaultTest.timedOutBanInLogDoesNotUndoUnban` | The ban gets its version after the one that the unban is based on. So the node must stay banned exactly if the unban reports it, and a second unban must lift the ban for good. |
| `FailoverTest.basesUnbanOnVersionFromStartOfCall` of `client` | An expected failure, deleted. The two calls overlap, so either order is right, and the API says so. |
| `LimitsTest.admitsLargestWritesBesideSmallOnes` | For a while it had a faster disk or a longer timeout, because it passed on one seed of eight ([below](#from-040-to-050)). **Restored,** with its original limits on four seeds, which pass now that a flush sizes its files by its own bytes. |
| The checker from 20 servers up | **Restored.** Each server gets the same load at any size. A lighter one needs `--delay-factor`. |
| `WarmUpTest.preallocatesTheHeapAndFreesItAgain` | **Restored.** It counts only the bytes of threads that have ended, so no live thread can stand in for the preallocation while the test waits. |
| `FullDiskIT.reportsDiskWithoutInodesAsFull` | **Restored** by `DiskReserveTest`, whose call fails as on an exceeded quota. It detects the planted defect in which a waiting call does not count as a full disk. |
| Tests that assumed that versions count from 1 | They count from the cluster's [first version](version-gaps.md#a-new-cluster-begins-with-a-gap). The oracle expects no cause for that one gap. `MigrationTest` founds its foreign cluster alike, so that both have the same numbers, as in 0.3.0. |
| Two expected failures that passed after that change | `skipsVersionsOfLostHistoryAfterClockHasGoneBack` moves both clocks an hour ahead, because a clock behind the first version is now detected. `servesNothingFromAbandonedDirectoryWithSameTerms` runs eight seeds. Both fail again. |
| `BanChecker` | A ban of one key is dated by its acknowledgement only if the request had no further, blocked keys. Their shards log an empty attempt, which can give the request a later version. Seed 4402351 showed the false report. The first check below covers this row and the next. |
| `RelayTrafficTest` | Sets the relay threshold to 25, so that its 36 servers still have relays |

### The check of the changes after f3c95847

A model that wrote none of these changes read them. Its own restorations have had no second reader.

| Test | Verdict |
| --- | --- |
| `BanChecker` | As strict for the promise. Only a request of one key has an exact version, and a blocked key is a further key. |
| `FeedChecker` | **Was looser than necessary, tightened.** It ignored every component id up to the oldest version, and now ignores only those that no answer has named. `HistoryCheckerTest` plants five defects in a feed. |
| `FinalAudit`, `OperationWorkload`, `IncrementAudit` and the checker, with retention | As strict for the retained versions. A 410 is accepted only below a requested oldest version, and is required there after the retention. 60% of the seeds still read every version. |
| `BlockTest`, `OperationWorkload` | Stricter. A block during an upload may no longer fail a load. |
| `CallWindowTest` | As strict: an exact count for the new growth by half, and two new cases |
| `AdmissionTest` | Exact for the new divisor of small limits. **Restored** a case for the divisor 8. |
| `RelayTrafficTest` | As strict: the same cluster, relays and limits |
| The simulation's relay threshold | **Was looser, restored** to 25. With 35, most clusters of 30 to 34 servers had no relays. A further 1% of the seeds are large and have none. |
| The simulation's timeouts of shared hosts | **Fewer seeds, not restored,** because the product now has them only from 25 servers up. Seeds 82, 478 and 524 of the first 600 reach them, so `SimulationTest` has one. |
| `RestoredDisksTest`, seed 9202598 | **No longer reaches a refusal,** because the seed's events have changed. A scripted case has its bug. It is renamed, and now requires that the restore takes place. |
| The same seed's failure with a 410 | `IncrementAudit` had drawn a deleted version. The advice of a salvage that was added for it had no test, and is missing if the restored root predates the retention. That is a new expected failure. |
| `DamageTest`, the new expected failure | A new case with a known issue. No passing test became an expected failure. |
| `ConsoleBrowserTest` since 6f673c74 | **Restored:** the step across skipped versions, its URL, the previous page, and the order of a ban and an unban. The notice of a partial drawing went with its feature. |
| `RemovalClient` repeats a failed block | **Was looser, tightened.** It repeated a block after any failure, which the checker only counts. It now does so only after a ban. |
| New tests | A scan found none without a check, apart from a benchmark. Two cases of `RetentionTest` now require that the files which they damage exist. `SimulationTest` now requires that its seeds reach expiries, retentions, the feed and increments. |

Random seeds now also start retentions while earlier removals run (24 of seeds 1 to 300), and let `historyDays` start them (28). All 300 pass.
`historyDays` is never set beside removals, because the oracle needs an export of the version before each removal. Of seeds 301 to 600, seed 562 failed on a wrong new check, which took the error of a retried attempt for a failed retention. It now reads the state, as `Retainer` does.

### The independent check

A model that wrote none of these changes ran the original of each changed script against fe1a68ea, and read the changes to the checkers. It did not
judge the tests of restores and bans.

| Test | The original | Verdict |
| --- | --- | --- |
| `CatchUpTest`, the empty server | Fails: 49 of 1,021 writes are refused | **A regression; fixed and restored.** Shipments had doubled the log's bytes under a fixed limit of 10 MB/s ([catch-up.md](catch-up.md#a-limit-that-follows-the-follower)). The case writes edges again, and now allows no refusal. It still waits for both leaders first, which only selects the server. |
| `ComponentIdTest`, the clock that goes back | Passes, where it was expected to fail | **Lost a case; restored** as a passing test. The shifted clocks keep the remaining gap as an expected failure. |
| `AbandonedUpgradeTest.servesNothingFromAbandonedDirectoryWithSameTerms` | Passed in 0.5.0, through the comparison at every start, which is deleted | **Weaker, and so is the product.** It is now an expected failure, and a row of `docs/limits.md` ([migration.md](migration.md#cost)). Eight seeds are stricter than one. The deleted cases of upgrades have counterparts in `MigrationTest`; the originals no longer compile. |
| The history checker's rule 1 | Not run | **Looser in one window, as the local log requires:** for 2 s, an edge whose source's shard has no majority may be acknowledged if another shard has one. A client cannot see which shard logged it. It is stricter for repeats, and the final export must have every such edge. That branch had no test, and now has three: before the delay, after it, and a ban. |
| `ForcedVerificationTest`, 4 s instead of 3 | Passes | As strict. The wait only prepares the state, the root needs up to 3.5 s by its constants, and the assertions fail without that state. On seeds 1 to 8, seven pass with either wait. With 4 s the other returns the full and correct ranking. |
| `RelayTrafficTest` | Fails: 142,100 frames/s against 143,500 | The test was wrong: it failed for too *few* frames. The bound on the root's rate is unchanged and holds. The new check, of two frames for each further query, fails if the load does not rise. |
| The scripts in which a shard lacks only labels | The two that were run fail with "lacks acknowledged writes" or "lost acknowledged writes" | The scripts were wrong, because their edge now adds a shipment to that shard's log. The shard is suspended either way. The replacements reach the old state, with the same assertions. |
| `AvoidedServerTest`, the distant zone | Fails: the zone is avoided | It required the behavior that 0.6.0 changes, with an upgrade step. Its other half remains for evenly distant zones, and in `SpeedPolicyTest`. A declared distant zone must cause no election after the first moves. |
| `PaymentMessagesTest` | Does not compile | Nine cases went with the search for repeats and the remote resolution. The two cases of probes have the same faults and assertions. |
| `IdChecker` | | As strict without removals: a repeated id must now come from its *last* holder. A merge in which the smaller label survives fails 7 of 10 seeds. |
| `EdgeWriteChecker` | | The same without removals, and stricter for payments. Not logging redundant edges fails 7 of 10 seeds, and spreading a payment over shards 9 of 10. |
| `FaultScheduleTest` | | Stricter. Without clean stops, the seeds draw the same faults as before. |

### The second independent check

A model that wrote none of them read the changes from 10b6641a on, and two earlier ones. It ran originals against 3e08c129. It did not compare the
rewritten `ConsoleBrowserTest` with its predecessor, and did not run the history checker on processes. No change hid a wrong answer.

| Test | Change | Verdict |
| --- | --- | --- |
| `ForcedVerificationTest.listsLargestComponentsBesideSuspendedShard` | The root's leader stays down instead of restarting | **Lost a case; restored** beside the new one. A restarted replica may serve dropped deltas, so that case needs the full ranking exactly if a fresh read succeeds. |
| `RestoreTest.refusesOnEveryServerUntilEveryShardIsLoaded` | A first pass allows a stale read from before the restore | The limit is documented. **Looser; tightened:** that pass also delayed the checks, exports and pinned reads. It now sends them to all servers at once. |
| `RecordingClient`, a write with skipped edges | Recorded again without an acknowledgement | **Looser; tightened.** That excused its edges after any unblock or removal. Only a skipped edge below the write's version is explained now. Seeds 1 to 360 pass. |
| The history checker, 202 | A success on any path | **Looser; tightened** to removals and unblocks |
| `EdgeStoreGraphTest` | A read is bounded by bytes instead of edges | **Lost the assertion of where a read ends; restored** in `StoreFixture` |
| `Fault.POWER_LOSS_BESIDE_DESTROYED_SERVER` | Weight 10 instead of 2, which changes the seeds' draws | Stricter. With weight 2, seeds 1 to 120 pass too, but draw that fault only once. |
| `RelayTrafficTest` | Counts messages to show the rise of the load, after a warm-up of 300 ms instead of 150 | As strict. The bound on the root's frames is the same, and also holds with 150 ms. |
| `EdgeDiskUseTest` | Waits 40 s instead of 30 | One original case fails, with 32.9 bytes an edge against 27.5, because the full merge is now paced on purpose. The bounds are the same, and a new case bounds the merge's duration. |
| `CapacityTest` | 5,000 bytes of filters instead of 10,000 | Stricter |
| The oracle, loads | An edge may be absent if it was blocked at any time from the load's start | As the upload requires. The same without blocks. |
| The oracle, bans during a removal | Copies of a request begin with the first | As in `BanChecker`. The same without idempotency keys. |
| The oracle, small writes | A version may lack an edge that was blocked at any time during the write | As a skip requires. The same without blocks, and an acknowledged edge must still be stored. |
| The oracle, isolated nodes | Their removal is an unban, like that of a listed node | The product's rule for every removed node. The same without removals. |
| `StagingPropertyTest` | A load's label has its home on a member's shard, not on a random one | Fewer inputs, as the product has no others. It gained removals and more bans. |
| `GatewayLoopTest` | A pinned read instead of a fresh one | Stricter: the fresh read passed with an old confirmation too. |
| `OperationWorkload` | A load may fail for a block, once the seed has requested one | Documented behavior. It does not check that the load names the blocked node. |
| The history checker, 422 | A new status | Only a search may have it. The oracle verifies that verdict only for a search with a known version. |
| `RemovalClient` | Waits 40 s longer in each round | Fewer removals in long runs, for the checker's own memory. The first round is unchanged. |
| `WriteBatchBuilderTest` | Deleted | Its case is in `ResolutionTest`. |
| `ContradictoryLogTest.stopsShardAndKeepsItsFiles` | The leader's checkpoint may be replaced in the first 2 s | The test was wrong: on 1e7aa43b the leader fetches a follower's checkpoint at the same index, as `rebuildFromPeers` should. **Looser; tightened:** it also accepted the leader's own files in a new directory. Now only a follower's may replace them. It detects a planted deletion of the checkpoint, and a planted replay of the rejected entry. A mismatch that counts as file damage passes; the original asserted nothing more about the followers or the status. |
| `DamageTest.blocksRestartWhilePeerIsDamaged` | After the repair, the delayed server may block a restart as slow. No blocker may remain 30 s after the delay ends. | The test was wrong: on 1e7aa43b its own delay of 150 ms makes that zone slow, which is a documented blocker. As strict, because a missing majority takes precedence over slowness in the status. It detects two planted defects: a damaged peer that counts as intact, and a repaired one that never does. |

### The check of the changes after b87e527d

A model that wrote none of these changes read them, and found no loosened check.

| Test | Verdict |
| --- | --- |
| `OperationWorkload`, the read before a load | As strict. On b87e527d, a client had seen the loads of seeds 7200420 and 7201382 13.9 s and 4.9 s before the refused read, with a `historyDays` of 1.1 s and 2.8 s. So the deletion was due. The client takes the oldest version of such a retention from the servers, so the probes of `HistoryDaysWorkload` are the seeds' only guard against an early one. A planted scheduler that keeps three quarters of `historyDays` failed 2 of the seeds 1 to 120, and passed 12 others in which it ran. |
| `FaultInjector`, a power loss beside a destroyed server | As strict for the promise. In seed 791 the root had the voters 0, 1 and 2, for which `docs/limits.md` excludes this pair of faults. `FaultInjectorTest` requires that the root grows and that the fault is then injected. |
| `TierTest`, `TierPlannerTest`, `TierWorkload`, two cases of `RoutingTest` | Deleted with the tiers. They had their own random generator, so no other draw of a seed has changed. |
| `ShardLeaderTest`, one stage entry in flight | The same assertions, now beside checks, where that rule still holds. A new case pins the limit of two without checks. |
| `SearchTest`, a version without a digest | Stricter: the filter must not load again. The old assertions moved to a case with a version without ban hashes. |
| `IncrementIT.mergeOfOlderExportKeepsNewerReason` | Stricter: the ban's time and token name must stay too. |
| `IncrementIT.refusesIncrementAndStandbyBehindRetention` | `retain` now strands the standby, because `erase --now` must refuse to. The assertions on the stranded standby are the same. |
| `CheckpointTest` on a slow link, `RestoredDisksTest.advisesSalvageAfterRetentionThatRestoredRootLacks` | No longer expected to fail, with the same limits. |
| `SplitTest`, `VersionTimeTest` | Their filters drop the same information in its new messages. |
| The producer of `KafkaBroker` | One request in flight. It only fills the input topics, and the sink is tested as before. |

## From 0.4.0 to 0.5.0

| Test | Change | Verdict |
| --- | --- | --- |
| `LimitsTest.admitsLargestWritesBesideSmallOnes` | `checkpointBytes` of 1 MiB instead of 4 KiB | **Looser; restored,** beside the new case. See below. |
| `RestoreClusterIT`, the resumed export | A pipe wrote the checkpoint, because a truncated file is now refused at once | **Lost a case; restored.** `resumesAnInterruptedFileOfRelease030` stops a run from a file before its bans, and resumes it. |
| `RestoredDisksTest`, the server that missed the audit | One refused read replaced the audit through that server, which now serves nothing | **Looser; tightened.** Writes, bans, and fresh, stale and pinned reads of every shard must be refused. |
| `AbandonedHistoryTest.keepsFilesWhenAddedServerStartsLongBeforeRecovery` | The founders now ignore the added server's placement, so no replica stops | **Lost a case; restored.** In `AbandonedUpgradeTest.keepsFilesOfReplicasThatAbandonedPlacementStops` a server takes such a placement. If `ReplicaReleaser` deletes without a grant, that test fails and the old one passes. |
| `StalledDiskTest.replacesDownServerWhileMoveWaitsForStalledDisk` | The second server stops when the disk stalls, and the assertions follow after 12 s instead of 30 s | The move now [ends](bugs/move-waits-for-stalled-target.md) before 30 s. The assertions are the same. An independent check with a planted defect judged it as strict. |
| `RootLeaderTest` | Adds a present server instead of removing an unknown one, which is now refused | **Lost a case; restored.** That refusal must wait for a commit too. |
| `MajorityMonitor` | A contact may pass through one server | As strict: such frames do arrive now, the limit is the same, and a third of the seeds keep the old rule. It had no test; three cases now cover no routes, a paused intermediary and two intermediaries. |
| `FaultInjector` | Tells `MajorityMonitor` of every automatic move | Seed 9104372 failed because the root had grown to five voters, and the monitor still counted three. An independent check confirmed that. A group is unwatched [only while it moves](#later-changes). A second check found that a planted defect fails the same 10 of 300 seeds as before, and that the other groups' timers were reset then, which they no longer are. |
| `RecordingClient`, `BanChecker` | In even seeds the bans of one server share a connection, and the rule for abandoned requests exempts a predecessor there | Stricter than 0.4.0, whose workload the odd seeds keep. [The exemption](bugs/pipelined-bans-refused.md) covers only requests that were sent earlier. An independent check agreed: a planted defect that ignores the sequence number fails 4 of 500 seeds, all even. |
| `BanChecker`, copies | Merged copies keep the connection of the first | An independent check found the oracle wrong in seeds 9501244 and 9504778, and a planted defect still fails the same 41 seeds. **Looser in one case; [tightened](#later-changes):** the first copy precedes a delayed request and fails, and a later one is acknowledged. |
| `SimulatedDisk` | A slow disk reports the age of its calls | As strict: the random draws and every latency are the same, and a real disk reports that age too. |
| `ScriptedCluster` | Drops forwarded frames | As strict: a scripted link fault would otherwise be bypassed. See below. |
| `DeadlineTest` of `client` | `CONNECTION_FAILED` instead of `UNAUTHENTICATED` | As strict. The outcome is still unknown, the message must name the rejection, and the old code promises that nothing was stored. |
| `PeerAdmissionTest` | A peer's verdict no longer removes a server; its own placement does | As strict for the new rule: the refusal and its placement are asserted. `LocalClusterIT` and `DeploymentIT` still require the removal's message. |
| `RestoreClusterIT`, a whole export of 0.3.0 | A record of every version no longer ends the restore | Stricter: it must refuse first, and then give the same answer |
| `ColumnSelectionTest` | Two rows have the key `c7` instead of `7` | As strict. The old input is now a case that must be refused. |
| `BanChecker`, `Workload` | Copies of a request are one request; a rule for abandoned requests | Stricter. Only a copy's acknowledgement no longer gives the exact version of the effect, which an earlier copy may have had. |
| `StagingPropertyTest`, `DeltaHistoryTest`, `HttpConventionsTest`, `InputFormatsTest`, `ReleasedDataIT` | Tighter bounds on memory, or more inputs | Stricter |
| `PlaceholderTest.skipsNoOtherError` | A control character instead of an empty key, which is now skipped as blank | As strict: an empty key must still be a 400 without `skipPlaceholders` |
| `InputOrderTest`, `MisreadInputTest` | Numbered directories need `--oldest-first`, and one multi-line address `--multi-line-fields` | Stricter on misreads, and two valid inputs now need an option. Each has the form of an input that lost a ban. |
| `TlsTest.answersRequestThatPrecedesCloseNotify` (a later check) | Passes for TLS 1.3, and TLS 1.2 must close at once | Stricter: it needs a decrypted 200, where any byte passed. RFC 5246 requires that close. |
| `keepsIntactReplicasWhileComparisonIsDelayed`, `suspendsShardThatLacksVersionedWrites` (later checks) | Assert the answers, and the last version with all edges | Stricter |
| Two expected failures that now pass (later checks) | `ranksNextLargestComponentAfterAllRankedOnesHaveMerged` runs the scan first. `ForeignHistoryTest` replaces a test of the file alone. | The same final list, but only after the scan. Stronger on answers, but a refusal passes for a rejected file. |
| `ForcedVerificationTest`, the other tests, the fixtures and `testkit` | New cases, signatures and shared helpers | The old cases have the same inputs and assertions |

**The largest writes.** The original case passes again. Its scenario was run on seeds 1 to 8, with the timeout of 5 s:

| Commit | Window entries | `checkpointBytes` | Seeds that pass | Slowest write |
| --- | --- | --- | --- | --- |
| be3d480 | 16 | 4 KiB | 1, 5, 7 | |
| 55e804f | 16 | 4 KiB | 1 | With a timeout of 60 s, seeds 1 to 6 pass in up to 19 s |
| 55e804f | 16 | 1 MiB | All | 1.5 s |
| 55e804f | 1,000,000 | 4 KiB | All | 0.28 s |
| 55e804f | Default | Default | All | 0.28 s |

So the timeouts are older than the change, and need both tiny limits. With 16 entries the writes expire and are appended again,
which fills the log, and the log then waits for a checkpoint that writes megabytes in files of 1 KiB. That is the intended
backpressure, and no write is lost or stuck. The original case does depend on its seed, so any change to the order of events can
fail it. The last three rows are cases of their own, which do not.

**Scripts with forwarded frames.** The 282 cases of the scripted tests that use the network were also run once with forwarding on.
Six failed, and none showed a wrong answer. Five depend on a delayed or blocked link, which a route bypasses. One has a filter that cannot
decode a forwarded frame.

## Later changes

An independent model-run check judged these as strict, `MajorityMonitor` with a planted defect. It found `BanChecker` looser for a copy with several keys that began
after the decision, which `HistoryCheckerTest.reportsUnbanAfterAcknowledgedDecision` now excludes. By a second reading, it stays looser in one case: a later copy is the
predecessor, and either copy can have been the decision.

| Test | Change |
| --- | --- |
| `BanChecker` | A delayed request is exempt only if its predecessor is a copy that can have been the decision. Copies share no version. So a failed copy is excluded if the request's only key changes at the acknowledged version, or if no version lies between its start and that one. Start times no longer order the copies, so a paused server's copy causes no false violation. |
| `MajorityMonitor`, `FaultInjector` | Every placement updates the watched groups. One is unwatched only while it moves, and for the 2 s after that in which a contact with its old voters still counts. An operator's change or a long outage used to leave all groups unwatched until every server was ready. |
| `DamageTest.keepsAnsweringAndNamesFileWhenNoReplicaCanRepairHistory` | Inverts 16 bytes instead of one bit, which is now repaired. The assertions are the same. |
| `TargetedFaults` | Aims a fault at every migration that it sees, because the 120 seeds of `SimulationTest` no longer stopped a server in one. A first change added seeds until they did. The check judged that looser, and it was reverted. |
| `DeltaFollowerTest.repeatsNoFetchWhileRepliesToProbesAreDelayed` | Was an expected failure under another name. Its steps and its limit are the same. |
| `RestoreClusterIT.resumesAnInterruptedFileOfRelease030` | Refuses `write-bans` instead of every call for bans, because `begin-bans` now precedes the edges. It still stops after the edges. |
| `MisreadInputTest` | A header below a title of its own width now needs `--skip-lines`. That file is now two cases, with and without the option. This change followed the check. |
| `WarmUpTest.preallocatesTheHeapAndFreesItAgain` | Waits up to 10 s for the JVM's total of allocated bytes, which once lacked the thread that had just been joined. The bound is the same, but other threads' allocations count for longer, which an independent check judged marginally looser. |
| `BanRecordTest`, requests in flight | An export's ban now [replaces](bugs/discarded-unban-beats-backup.md) an unban in flight without a later change. The old expectations hold for the opposite states. |
| `FullDiskIT.reportsDiskWithoutInodesAsFull` | Has 2,000 inodes instead of 1,000, for the new reserve. An independent check found that the reserve had made it looser: two planted defects passed. It now deletes the reserve and requires a waiting call, which detects one. The other, in which a waiting call does not count as a full disk, needs a quota, and has no test. |

## Before 0.4.0

| Test | Change | Verdict |
| --- | --- | --- |
| Checker rule 1 | A repeated edge is judged as a read | As strict for the promise: a majority already has that edge. `HistoryCheckerTest` fails it after 2 s, and a new edge at once. The 2 s are a known issue. |
| Checker rule 22 | Accepts "this server is stopping" | As strict for every other 503. It holds only on a stream of a server between its `SIGTERM` and its restart, with a test for three other cases. |
| `mergeDoesNotHideDamage` | 21 s instead of 1 s | The same assertions. The merge waits up to 20 s for an idle store, and keeps its 1 s. A case with 3,000 edges and 1 s was tried, and reported no damage in that time. |
| `EdgeProbeTest` | Under 1% of a hub's new edges read a block, instead of none | **Looser for cost,** which the stored filters' false positives make necessary: 194 of 20,000 pass, and the limit is 200. The old zero came from never searching a hub. Stricter for answers: it now checks 40,000 edges, stored and absent. Deleted with the probe in 0.6.0: no request waits for a search of repeats now. `EdgeReadCostTest` bounds the block reads of the search that remains. |
| `EdgeStoreTest` | Counts runs, and takes checkpoints while the backlog drains | As strict. A run was one file, and `EdgeDiskUseTest` bounds the files. It takes only the checkpoints that the store asks for, as a replica does. |
| Five cases of `CheckpointTest` | No spare disk space, and so no log archive | As strict: the load and assertions are the same, and with an archive a replica need not reach the transfer that they test. `ArchiveTest` covers that path. |
| Process tests of `cli` | See 2 processors | **Less coverage, restored for one case:** `LocalClusterIT` kills and restarts a cluster with the options for 12 processors. `ClusterCommandsTest` checks the options for up to 32 cores, and `tools` and `checker` run the warm-up. |
| The checker from 20 servers up | The total rate is that of 10 to 19 servers | **Lighter for each server, not restored,** because all servers share one machine. The rules and the sweeps of all pairs are the same. |
| `RecoveryCauses` | A restart during the root's verification is a cause of a gap | As strict: the protocol must recover again then, and each cause must now precede its gap. See [simulation-findings.md](simulation-findings.md). |
| `MajorityMonitor` | Contacts need not be simultaneous | As strict for what a replica can observe, with the same limit. The same file has the independent check. |

Two later changes to the simulation ([simulation-waits-for-running-workload.md](bugs/simulation-waits-for-running-workload.md)) were also reviewed by someone who had not written them. The wait before the end of `historyDays` is as strict, because
the run still ends with a wait for all calls. The limit of 1,000 chunks after the stop is slightly looser: the rest of such an export is no longer read, but the final exports are.
