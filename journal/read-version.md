# Confirming the version of a fresh read

**Problem.** A fresh read needs a version that covers every earlier acknowledgement, without trusting clocks. It is the first of up to three sequential steps, so its round trips count directly.

| Option | Round trips | Verdict |
| --- | --- | --- |
| Ask the leader, which confirms with its followers (Raft's read index) | 2 | In MicroRaft the confirmation also queues behind the log's `fdatasync`: p99 4.9 ms at 1,000 writes/s in the library evaluation. |
| Ask any majority for its last log index, with no leader | 1, plus a commit | Keeps reads going during a root election. Under load the last entry is nearly always uncommitted, so each read would wait for a disk sync. |
| Leader lease | 1 | Depends on clock rates and on pauses. Not allowed. |
| Ask the leader for its version and, in parallel, other voters for their term | 1 | Chosen. |

The options were compared by counting steps; only the chosen one was built.

A round goes only to the majority that answered last, which is one or two remote servers. A late round is repeated to all voters. A relay answers its members' queries with a round of its own.

**Stale reads.** The lag is measured from the start of the confirming round to the end of the read, and is never rounded down. A read that cannot finish within `maxLagMillis` is repeated, and refused after 50 attempts. Answering such a read as a fresh one with lag 0 was considered, but the contract measures a stale read's lag from the response, so that answer could be wrong.
