# Packages and message-level tests

**Problem.** `core` and `replication` each had some fifty classes in one package, so any class could use any other, and
`ReplicationHost` was part of several cycles. Only the whole-cluster simulation tested the protocol's central classes, and it
finds some defects in just 1% of seeds.

## Packages

Each package depends only on those to its left. `ArchitectureTest` rejects a cycle, and any use of MicroRaft outside `raft`.

| Module | Packages |
| --- | --- |
| `core` | The value types; `memory`; `delta`; `label` and `merge` |
| `replication` | The interfaces; `log`; `message`; `group` and `raft`; `checkpoint` and `verification`; `consensus`; `host` |

The types that other modules import most stay in each module's top package. The alternative, a package `model`, would have
changed the imports of most files in the project and separated nothing further. A member became public only where the
compiler showed a use from another package. The cycles needed these changes:

- `PeerMonitor` sees a replica through `LocalReplica`, and `Transport` is no longer nested in `ReplicationHost`.
- `CheckpointStore` is passed to the checkpoint classes instead of being part of `GroupContext`.
- `RaftCore` translates MicroRaft's vote messages itself.

## Tests

`RecordingServer` records what one server sends, and `RecordingReplica` what a leader appends. Each defect below was planted
alone, and failed at least one test of the class.

| Test | Planted defects |
| --- | --- |
| `ReadVersionsTest` | One vote fewer than a majority; a vote of a later term counts; a round serves reads that arrived after it began |
| `ShardLeaderTest` | An outcome of a later term, or one after a gap, acknowledges; an append in a later term; no answer to a repeated call |
| `RootLeaderTest` | A report that does not continue the cut is logged; an append in a later term; no limit on entries in flight |
| `DeltaFollowerTest` | An update is applied across a gap; a read runs before its version; an unknown cut counts as known |

Splitting `RootLeader` and the renames left the simulation's hash of all frames over seeds 1 to 60 unchanged.
