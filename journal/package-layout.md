# Packages by subject

**Problem.** `protocol/shard`, `protocol/gateway` and `storage` each mixed five subjects, and `protocol` had package cycles. Every new message
edited one switch in `ProtocolServer`, and `ServerContext` gave every role the limits of the label stores.

**The split.** The packages follow the dependencies between the classes, as a script extracted them. Three first guesses had cycles:

| Guess | Cycle | Result |
| --- | --- | --- |
| One package each for a shard's bans and stages | The log applies their state, and their leader logic appends to the log | State in `shard/ban` and `shard/stage`, leader logic in `shard/leader` |
| Metadata beside the messages | A version gap was a root command, and commands carry metadata | `VersionGap` is a value, which the command wraps |
| A gateway's shared services hold its write path | Reads depended on writes, and writes on reads | `Writes` owns `Appends` |

**Cost.** 466 package-private classes and members became public, some only for tests. `ArchitectureTest` now forbids cycles instead.

**Routing.** `MessageRouter` replaces an exhaustive switch, so the compiler no longer proves that each message has a handler. A message without one
fails its frame, which any simulation seed that sends it reports.

**What did not work.** Renaming `outcome` to `assignment` by pattern also renamed the status `OUTCOME_UNKNOWN`, which has the other meaning. A test that
compared the status's name found it. *Founding* was kept, because the manual shows it.
