# One slow disk stopped the writes of the shards that its server led

- **Found by** an independent model-run test of the core.
- **Symptom.** Each sync of one server took 1 s. With 12 shards and a heap of 700 MiB, writes timed out in a row after 95 s.
- **Cause.** A leader appends nothing while its backlog is full, and its checkpoints fell behind. No call was slow enough to count as a stall.
- **Fix.** Each follower tells its leader whether its backlog was nearly full in the last 30 s (`BacklogMonitor`). A leader whose own has been full for 1 s
  hands over if a majority keeps up. A shard's leadership does not return to a server with slow checkpoints.
- **Cost.** One byte in each response to an append. Writes still wait for about 1 s before the handover.
- **Test.** `SlowCheckpointTest`.
