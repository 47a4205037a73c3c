# A burst of connections stopped a server

- **Found by:** An independent model-run test of the core.
- **Symptom:** With 1,024 file descriptors and several HTTP threads, bursts of 3,000 connections stopped a server with `Too many open files`.
- **Cause:** A connection was counted, and an excess one closed, on its own thread, while the listener kept accepting. The port for peers
  admitted 8,192 connections whatever the descriptor limit.
- **Fix:** The listener counts sockets from their accept to their close, and pauses at the bound. A paused listener's backlog does not count as
  empty for the age of a ban. The port for peers admits two connections for each known peer, and a sixteenth of the descriptors.
  Deleted files that await their truncation held up to 256 more, and now at most a sixty-fourth.
- **Cost:** One task on the listener's thread for each closed connection.
- **Tests:** `ConnectionBurstTest`, `DeletionBurstTest`, `EnvironmentIT.keepsFileDescriptorsBesideConnectionsToPeerPort`
