# Where a shard keeps its deltas

**Problem.** The root computes each shard's deltas but must not keep them: it would hold the whole graph. A replica that restarts or falls behind needs them from somewhere else.

**Option 1: append the deltas to the shard's Raft log in lazy batches.** This was the first design. The shard's log and checkpoint are then complete. It was rejected on paper, without a measurement, for three reasons:

- Each delta would be written twice on each replica (log, then checkpoint), and would share the log's `fdatasync` with the writes that clients wait for.
- The label index would be part of the Raft snapshot. MicroRaft keeps the log since the last snapshot on the heap, so the log covers only seconds of full load. A replica that was away for longer would have to receive and rebuild its whole index, and by then it would be behind the next snapshot.
- The labels are a deterministic, append-only function of the stream, so a replica's old index is always a correct prefix. Replacing it discards good work.

**Option 2: one append-only history file for each replica, outside Raft.** Chosen. The index is rebuilt from it at start. The missing suffix is fetched from the root's backlog or a peer's history, so catching up costs what was missed. An old, empty or damaged history is truncated and is then merely behind. The root drops deltas once a majority has synced them.

**What could not go into the history.** The outcome of each log range arrives with almost every version, also when all edges are repeats. At 2,000 versions/s and about 20 bytes each, that is 3.5 GB a day for each shard (calculated), which would make disk use follow age. So outcomes go through the shard's Raft log, with the next entry, and are truncated with it. This also makes the edge store a pure function of that log.

**Cost.** A replica move needs one more condition: the new replica is promoted only when its history is complete. Each replica syncs its history every 500 ms, off the critical path.
