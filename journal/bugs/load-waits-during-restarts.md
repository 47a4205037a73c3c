# A load waits while servers restart faster than it is labeled

- **Found by** a model-run review of the journal. **Open** after one attempt.
- **Symptom.** A load of 2 million edges did not end while three running servers were killed in turn, one every 6 s. Its 16th attempt ended
  13 s after the last restart, with exact components. The upload stays durable meanwhile.
- **Cause.** Every shard's worker keeps its state in memory, so the restart of any worker's server ends the attempt.
- **Attempt.** From the third attempt on, the coordinator ran the workers of all shards that it hosts, and the pause between attempts stayed at
  250 ms. Fewer restarts then end an attempt.

  | Case | Result |
  | --- | --- |
  | Simulation, a restart every 3 s, 3 or 5 servers | Done in 3 to 6 attempts |
  | The same with 6 or 9 servers | Not done after 30 attempts, because no few servers host all shards |
  | Three running servers on busy cores, 2 million edges, a restart every 6 s | Not done during 12 restarts, as without the change. One server needed longer than its 18 s of uptime. |

  It was not kept. It passes the test without fixing the reported case. It also triples one server's job memory among three, so two unrelated
  faults could fail a load that fits.
- **Why a checkpoint of the labels does not suffice.** In the test, labeling takes 5.6 s and the later phases 4.9 s, each more than the 3 s between
  restarts. Progress needs a [checkpoint](../restitch-jobs.md) at barriers inside every phase, with the coordinator's state and the stage's chunk
  counts. A worker's position in its program is a chain of closures, which cannot be stored. That rewrite was not attempted.
- **Test.** `BulkLoadTest.finishesWhileServersRestartInTurn` is expected to fail.
