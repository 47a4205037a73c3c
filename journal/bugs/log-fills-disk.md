# The log of many shards filled a small disk

- **Found by** an independent model-run test of replication: 64 shards, 1 GiB disks, and one edge a request.
- **Symptom.** After 72,500 edges the log had 815 MiB, and writes stayed refused.
- **Cause.** Groups could pin 32 MiB of segments for each group, whatever the disk. Segments were released only when a new one began,
  which refused writes never caused, and up to 32 spare ones were kept.
- **Fix.** The pinned bytes are at most 16 checkpoint intervals, and a quarter of the log plus the spare space. Without spare space a
  check each second moves the groups on, and deletes the released and the spare segments.
- **Cost.** With more than 14 groups, or on a small disk, slow groups copy their entries or take checkpoints more often.
- **Test.** `ManyGroupsTest.boundsLogAndShrinksItWithoutWritesWhenDiskIsShort`.
