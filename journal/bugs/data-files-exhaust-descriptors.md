# Data files exhausted the file descriptors

- **Found by** an independent model-run test of the core, with 96 shards, `ulimit -n` 1,024 and 400 idle connections.
- **Symptom.** `stopping: cannot open ...: Too many open files`.
- **Cause.** Half of the descriptors were reserved for files, but every history and run file stayed open, however many there were.
- **Fix.** `ChannelCache` keeps a quarter of the limit open, and closes the least recently used files beyond that. A file with unsynced
  writes stays open, so that its sync reports a failed write-back.
- **Cost.** Three short locks for each file call, and an `open` for a read of an evicted file.
- **Test.** `ChannelCacheTest`.
