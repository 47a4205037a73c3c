# Checking every new shard leader

**Problem.** A shard's leader compared its log with the root's cut only after a recovery. A replica that is rolled back together with its
marker causes no recovery. Beside a lagging and a dead replica it elected a leader without versioned entries. On real processes, that
shard acknowledged edges that no listing returned. In the simulation it did the same, or crashed on the first assignment whose index it
reached with another term.

**Rule.** Every leader asks the root for the shard's cut before it writes. Four details needed a decision.

| Question | Options | Choice |
| --- | --- | --- |
| A deposed leader also sees a cut beyond its log | Trust `hasMajorityContact`, which is a timer of 2 s. Commit an empty entry, which would hide a recovery from the next leader. Compare with the highest term that the root has seen, which proves nothing after a rollback has lowered the terms. | Ask the voters for their terms after the root's answer, as a fresh read does with the root's voters |
| An earlier leader's report arrives after the check | Log a fence for each new term. But a fence also lets a diverged replica delete itself, and makes a deposed leader ask for a higher term, so every failover would have entered the witness's paths. | The leader compares each assignment with its log, and returns to the check on a mismatch. The shard then refuses, although a fence could have kept it running. |
| The check after a recovery also waits for a replica with every dropped delta | Apply that to every leader, which waits for reports with a period of 500 ms | Only after a recovery. Labels that lack deltas refuse reads by themselves. |
| Calls that arrive during the check | Refuse them | Hold them for the first round |

**Cost,** from `FailoverTest` in virtual time, as the slowest write of three seeds:

| Failure of the shard's leader | Before | Refusing during the check | Holding the calls |
| --- | --- | --- | --- |
| Crash | 22 ms | 42 ms | 27 ms |
| Power loss, pause or partition | 385 ms | 387 ms | 385 ms |
| The same on an idle cluster, one seed | 453 to 482 ms | 453 to 546 ms | 517 to 535 ms |

A refusal cost far more than the round trip, because the gateway's backoff had grown during the election. The idle row is a single
draw of a random election timeout, and the new messages change that draw.
