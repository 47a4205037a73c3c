# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code at the
time of writing, so its class names may have changed since. [The manual](../README.md#documentation) describes the product as it is now.
[`bugs/`](bugs) has one note for each fixed bug, with its cause and the attempts at it, and [`images/`](images) has the entries' charts.

## Stitching and labels

- [The stitcher](stitcher.md)
- [The label index](label-index.md)
- [Throughput of the merge step](merge-throughput.md)
- [Applying deltas](delta-application.md)
- [Where a shard keeps its deltas](delta-retention.md)
- [Delta history: one checksum per frame](delta-history-format.md)
- [Starting from a snapshot of the labels](label-snapshots.md)
- [Where the giant's past summaries are](heavy-summaries.md)
- [Catching up on deltas while new nodes arrive](catch-up.md)
- [Version gaps and component ids](version-gaps.md)

## Writes and reads

- [The short write path](write-path.md)
- [The latency of a write with its check](latency.md)
- [Confirming the version of a fresh read](read-version.md)
- [Reading before the version is known](change-digest.md)
- [Listing large components](listings.md)
- [Making ban writes safe to retry](ban-fencing.md)
- [Listing banned members after many unbans](ban-listing.md)
- [Placeholder ids](placeholders.md)
- [Frames in a large cluster](relay-pacing.md)
- [Latency on 200 machines](large-cluster-latency.md)
- [Logging a payment where it arrives, and shipping its edges](local-log.md)
- [Pacing of links, and relays](link-pacing.md)
- [Fewer packets and round trips after the local log](fewer-packets.md)
- [Two tiers](two-tiers.md)
- [The plain check on stalling machines](commit-path.md)

## Searches and removal

- [Searches for paths and the nearest ban](search.md)
- [The cost of a search, and searches in a dense giant](search-cost.md)
- [The filter of the nodes near bans](ball-filter.md)
- [Testing a search that prunes](search-oracles.md)
- [Searches a second against Neo4j](search-comparison.md)
- [A console for the giant component](investigation-console.md)
- [Finding hubs without a scan or a counter](hubs.md)
- [The removal operation](removal-operation.md)
- [How long a switch may pause the writes](switch-pause.md)
- [Fencing keys instead of pausing the cluster](key-fence.md)
- [Retention: a base in the shard's log](retention.md)
- [The times of versions](version-times.md)
- [Deleting by served time](served-time.md)
- [Expiry](expiry.md)
- [Expiry and retention at the real size](operations-at-full-size.md)
- [The reasons of bans](ban-notes.md)
- [Splits in the label index, and the local planner](splits.md)
- [Blocks that are exact without a cost for other clusters](blocks.md)

## Edge storage

- [Edge store: our own sorted runs instead of RocksDB](edge-store.md)
- [Edge store: packed files that merges replace one by one](edge-store-layout.md)
- [Checkpoints, compaction and the log's latency](background-io.md)
- [Edge store: both directions, removals, periods and repeats](edge-directions-and-removal.md)
- [Edge store: the cost of storing an edge](edge-store-cost.md)

## Replication and recovery

- [The Raft library](raft-library.md)
- [One write-ahead log per server](shared-log.md)
- [Writing and syncing the log](log-file-writes.md)
- [Sending a returning replica what it missed](log-archive.md)
- [Verifying a disk that may have gone back in time](disk-verification.md)
- [The root as a witness, and the audit after a power loss](root-witness.md)
- [Checking every new shard leader](leader-check.md)
- [What a group may do after a forced verification](forced-verification.md)
- [Damaged and misplaced files](damage-repair.md)
- [Deadlines during a failover or a handover](fast-failover.md)
- [Latency while a replica is copied](rebuild-latency.md)
- [The time from a restart to service](restart-time.md)
- [A cleanly stopped server returns without its marker](clean-stop.md)

## Bulk loads and audits

- [Bulk load on 200 machines](bulk-load.md)
- [Operations and the upload of a bulk load](operations.md)
- [Staged labels and the switch](staged-labels.md)
- [Merging a bulk load with a graph that keeps changing](load-rounds.md)
- [The re-stitch's merge algorithm](restitch-algorithm.md)
- [Jobs and the audit's speed](restitch-jobs.md)
- [Loads that take minutes](long-loads.md)

## Running a cluster

- [Which servers may connect](peer-admission.md)
- [Trust between servers, tokens and copied bans](access-review.md)
- [Where an erased key can still be learned](erased-keys-outside-the-cluster.md)
- [Connections between servers](peer-connections.md)
- [Rebalancing after a server is added or removed](rebalancing.md)
- [Server states and automatic replacement](server-monitor.md)
- [Keeping work off slow servers](slow-servers.md)
- [Starting and stopping a server](process-lifecycle.md)
- [Many servers on one machine](shared-machines.md)
- [Full disks, full memory and fixed limits](capacity-limits.md)
- [One memory budget](memory-budget.md)
- [Overload on real processes](overload.md)
- [Bulk work yields to checks](bulk-queue.md)
- [Admitting checks by their predicted delay](load-shedding.md)
- [Bounding the work of reads](read-overload.md)
- [One migration with every server](migration.md)
- [Checksums in log positions](log-checksums.md)
- [Rolling upgrades](rolling-upgrades.md)

## Server process

- [Server threads and CPU time on one machine](server-threads.md)
- [Several event loops in a server, and the tail of a check](event-loops.md)
- [The CPU time of a payment](payment-cpu.md)
- [Saturation: where a payment's time goes, and what stands in the way](saturation.md)
- [HTTP threads and the handoff](http-threads.md)
- [The tail over HTTP](http-offload.md)
- [The HTTP hot path](http-hot-path.md)
- [Ordering and admission in the HTTP layer](http-admission.md)
- [Metrics that cost nothing until they are scraped](http-metrics.md)
- [The server side of the streaming protocol](streaming-server.md)
- [What stalls the event loops](loop-stalls.md)
- [The CPU of an idle server](idle-servers.md)
- [Cold starts](jit-warm-up.md)
- [JVM options for servers](jvm-options.md)

## Clients, import and backup

- [The Java client's transport and failover](client-transport.md)
- [The Java client's streams, routing and deadlines](client-routing.md)
- [The Python client](python-client.md)
- [The Kafka Connect sink](kafka-sink.md)
- [Parsing, header detection and resuming in import](import-parsing.md)
- [Key columns and input formats in import](import-key-columns.md)
- [A restore that is whole or refuses](restore.md)
- [New addresses of a host name](client-addresses.md)
- [Rules for each row instead of guesses from a sample](import-row-rules.md)
- [An export only adds](exports-only-add.md)
- [The change feed](change-feed.md)
- [Increments, the standby and the default shard count](increments-and-standby.md)

## Testing

- [The design of the simulation](simulation-design.md)
- [Why 10,000 seeds missed the bugs of 0.6.0](simulation-gaps.md)
- [What the simulation found](simulation-findings.md)
- [One set of history rules](history-oracle.md)
- [Checking removals without an algorithm for splits](removal-oracle.md)
- [The promises, and how a black box can check each](promise-checks.md)
- [What the history checker found](history-findings.md)
- [Packages and message-level tests](packages-and-message-tests.md)
- [A graph whose answers have a closed form](synthetic-graph.md)
- [A load generator for 160,000 requests a second](load-generator.md)
- [What the benchmark drives, and where its code lives](benchmark-coverage.md)
- [The test suite's time](test-suite-time.md)
- [Changes to existing tests](changed-tests.md)
- [What a review of the code found](code-review.md)
- [Packages by subject](package-layout.md)

## Measurements and suspected defects

- [The runs of release 0.1.0](performance-runs.md)
- [The runs of release 0.3.0 on one machine](one-machine-runs.md)
- [The runs of releases 0.2.0 and 0.3.0 on many machines](many-machine-runs.md)
- [The real size](real-size.md)
- [Where the time goes on 200 machines](where-the-time-goes.md)
- [The real graph with release 0.7.0](full-size-0.7.0.md)
- [1,000 server processes](thousand-servers.md)
- [Failover times of releases 0.1.0 to 0.3.0](failover-runs.md)
- [The runs of the merge benchmark](merge-benchmark-runs.md)
- [Times of the commands](command-runs.md)
- [What the fixes of 0.5.0 cost](cost-of-fixes.md)
- [What the fixes after 0.6.0 cost](cost-of-fixes-0.7.0.md)
- [The leads of 0.4.0](leads-of-0.4.0.md)
- [The leads of 0.5.0](leads-of-0.5.0.md)
- [Leads on overloaded servers and links](leads-of-overload.md)
