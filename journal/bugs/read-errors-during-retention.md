# Read errors during a retention lost versions, or kept an erased key

- **Found by** an independent model-run test.
- **Symptoms.** Reads of the history failed for 3 s on all replicas while a retention copied it. The retention was `done`, and those versions were gone for good. After an error just behind the commit, a label snapshot kept the erased key.
- **Causes.** The copy skipped what it could not read, and only its end was checked. The purge then deleted the original. A failed attempt let the old index be saved, and the next attempt deleted no snapshot, because the files were committed already.
- **Fix.** A copy with a gap fails the attempt. Every attempt that succeeds deletes the snapshot.
- **Cost.** None.
- **Test.** `RetentionTest.keepsEveryBlockThatIsUnreadableOnAllReplicasDuringItsCopy`, `IndexBuilderTest`.
