# A move replaced the settled replica of a blocked server

- **Found by** a model-run review of [an earlier fix](move-waits-for-stalled-target.md).
- **Symptom.** Server 1 had been full for longer than the replacement delay. Removing server 0 took a shard from servers 0, 1 and 2
  to 2, 3 and 4, so it copied two replicas, and kept one of three.
- **Cause.** `ServerReplacer` replaced a blocked server in every moving group, also where it already voted. A move does not wait for such a voter.
- **Fix.** It replaces the server only where it is no voter, by the reported voters that `ShortagePolicy` uses too.
- **Test.** `StalledDiskTest.keepsSettledReplicaOfBlockedServerInMovingGroup`.
