# Replicas refused to repair each other during a purge

- **Found by** an independent model-run test.
- **Symptom.** All three replicas were killed during a retention, and each had another damaged block. The shard stayed down, although every edge had two copies.
- **Cause.** A peer answered only if it had no purge in progress.
- **Fix.** A peer answers if it has finished the requester's purges, and has begun none that the requester has not. The requester then has the rules for all that it gets, and needs nothing that the peer has dropped.
  The request has a further last field, which 0.6.0 ignores, so both releases refuse only what they did before.
- **Remains.** A range of versions judges an entry by its first version. If the peer has dropped the entry, an intact later version of the requester would return, so such a purge keeps the old rule.
- **Test.** `RunRepairerTest.repairsDuringPurgeFromPeerAtAnyStepOfIt`.
