# After a retention, a clean restart destroyed every replica's history

- **Found by** an independent model-run test.
- **Symptom.** With more data files than a quarter of `ulimit -n`, one retention, a write and a clean restart left every shard `suspended`.
- **Cause.** The retention renamed `deltas-BASE_ID` to `deltas` and kept the handle, which had the old path and `CREATE`. After an eviction it created
  that path again, and later blocks went into a sparse file. The next start took that for an interrupted commit, and renamed it over the history.
  The simulated disk followed renames, as a descriptor does, so no seed could show it.
- **Fix.**
  - The history opens its file again after the rename.
  - A handle reopens without `CREATE`, and compares the inode. A failed sync no longer lets its channel be evicted.
  - The simulated disk rejects every use of a handle whose name is gone, which checks all other renames and deletions.
  - A start that finds both files adds the history's blocks after the base to the other file, and then renames that. One rule thus covers an
    interrupted commit and what 0.6.0 has left. Telling the two apart by their content failed for an empty file, which both can leave.
- **Of the same kind.** `SpaceReclaimer` counted a file's links and then truncated it, while another worker could link it. It now leaves a file whole if a link
  of that name overlapped. `JsonFiles` did not sync the directory after its rename. A stray `base-1-2.bak` stopped a start.
- **Cost.** One `stat` for each open of a file. A start after an interrupted commit reads both files once.
- **Test.** `RetentionTest.opensHistoryThatRelease060HasSplitOverTwoFiles`, `ChannelCacheTest`, `SpaceReclaimerTest`, and every test with a retention on the simulated disk.
