# A shard refused for good after a server returned to its earlier machine

- **Found by** a model-run review of disk verification.
- **Symptom.** A server moved while a peer was dead, and the root stood in for that peer. It then returned to the directory on its first machine while the third replica was down. The shard never served again, although that replica had every write.
- **Cause.** The old directory and the peer confirmed each other, and committed the first entry of a term that the root had fenced. The third replica then ignored their votes, because its log lacked that entry.
- **Fix.** The vote of a disk that a generation has shown to be outdated counts all the same. The two replicas then diverge, and start empty by the rule for fenced terms.
  That rule needs a leader after the fence, which cannot report progress without followers. So such a leader now sends the root its statement, which must cover the cut and the dropped deltas.
- **Cost.** The shard has one copy until the two have been rebuilt.
- **Tests.** `RecreatedServerTest.recoversFromReturnToEarlierMachineAfterRootHasStoodInForRemainingReplica`.
