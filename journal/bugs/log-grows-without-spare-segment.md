# The log copied its entries without end while it could create no segment

- **Found by** a model-run test of disks without inodes.
- **Symptom.** Under 83be0cb1, a server without inodes used 349 MiB of its 400 MiB within 70 s. A patched build that kept such a server's
  replicas running filled the disk and then ran out of heap. The unpatched server stops its replicas early, unless a group needs it.
- **Cause.** Without a spare, the current segment grows. Once it exceeded the bound on pinned bytes, the check of each second
  copied the groups' entries to its end, which released nothing.
- **Fix.** A group is moved on only if it pins an older segment, or a damaged one.
- **Test.** `ManyGroupsTest.rewritesNoEntriesWithinCurrentSegmentWhileSpareWaitsForSpace`.
