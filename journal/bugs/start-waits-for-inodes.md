# A server without free inodes did not finish starting

- **Found by** a model-run review of [an earlier fix](no-inodes-stops-writes.md).
- **Symptom.** The server never opened its port. As the target of a move with four free inodes, it stopped answering.
  A start also hung if the disk filled during the warm-up.
- **Cause.** The reserve held only blocks, so the event loop waited for the scratch directory of a replica. The warm-up's
  temporary cluster waited for space too, and the start waited for it to close.
- **Fix.** `InodeReserve` holds up to 256 empty files. The shared threads may use half, and the event loop and the log all.
  From the first use, the server counts as full until it has the files again and as many inodes are free, so that deleting
  a replica does not make it a target again. The refill has its own thread, because a start can wait for readiness. The
  warm-up's calls fail on a full disk, which ends it.
- **Not reproduced.** The review also suspected a cycle of moves to such a server. With 0, 4 and 16 free inodes and a replacement
  delay of 6 s, the move got another target once, and none followed.
- **Cost.** A start creates up to 256 more files and deletes them. A disk with fewer free inodes counts as full.
- **Limit.** The event loop still waits if its replicas need more directories than the reserve has files. A server learns of the shortage only when it
  creates a file, so the move of a small shard can finish on the reserve just before the server stops its replicas.
- **Tests.** `FullDiskIT.restartsWithoutFreeInodesAndResumesWithThem` and `finishesStartWhoseWarmUpRunsOutOfSpace`.
