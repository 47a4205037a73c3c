# A retention began again after each audit or change of leader, and could not free a full disk

- **Found by** independent model-run tests.
- **Symptoms.** An erasure's purge never ended beside repeated audits or loads, or while a shard's leader changed every 10 s. Within the disk's margin it waited for ever, with a phase that named no cause.
- **Causes.** Every snapshot cancelled the full merge, and the next began at the first key. The merge started only if an estimate fitted half of the space beyond the margin. Each term's leader wrote a new base from its first chunk.
- **Fix.**
  - A purge's merge is never cancelled, and has no estimate. It writes its next file while that fits, and otherwise waits and says how much is missing. Files that a snapshot pins take nothing from the margin. The purge is done only once the snapshots from before its end are closed, because they keep the erased keys on the disk.
  - A base's chunks now depend only on its content. A new leader compares the stored chunks with its own, and appends the rest. It does not rely on their equality: a difference starts a new base.
- **Rejected.** Purging one run at a time would need less space, but an expiry and a range of versions judge an entry by its versions in all runs.
- **Cost.** A purge beside an audit can double a store's size until that audit ends, if the space is spare. A purge that frees little can use three quarters of the margin, so edges may be refused meanwhile.
- **Restarts** repeated a server's merge from the first key. Its output files now have the purge's version in their names, and a restored purge leaves out the runs of such files. A field in the manifest would have needed the new cluster version,
  and a repair would have had to clear it, whereas a repaired file gets another name. The remaining inputs may have only some of an entry's versions. That hides no fewer of them, except under a range of versions, which still starts again.
- **Test.** `PurgeProgressTest`, `RetentionProgressTest`.
