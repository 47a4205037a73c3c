# A blocked query of free space stopped the event loop

- **Found by** a model-run review, and reproduced by blocking `statvfs` in one of three servers.
- **Symptom.** The server answered nothing, and the status showed it as `down` instead of `disk stalled`.
- **Cause.** The event loop called `statvfs`, which can block on a network file system, outside `PendingFileCalls`. The opening of a file for direct I/O was untracked too.
- **Fix.** `SpaceSampler` runs the query as a tracked call on another thread, and the loop uses the last sample. The server now answers, and is `disk stalled`.
- **Cost.** A sample can be 100 ms old. For an older one the loop waits up to 2 ms, and then uses it anyway.
- **Test.** `SpaceSamplerTest`.
