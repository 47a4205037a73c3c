# An unban that waited for its version overrode a later ban

- **Found by:** An independent model-run test of the clients.
- **Symptom:** The server of `unban` was paused for 3 s. A ban through another server in that time was lifted, and not reported as skipped.
  The calls overlap, so the history is linearizable.
- **Cause:** The Java client, the commands and the console take `basedOnVersion` from a fresh read, which was delayed and then included the ban.
- **Open.** The client cannot know the version at its own start. A server could estimate it from the call's age, but only as a lower bound.
  That bound can precede a ban that had been acknowledged before the command started, so `ban X; unban X` would sometimes skip X.
  `--based-on-version` states the version on which the decision was made.
- **Test:** `FailoverTest.basesUnbanOnVersionFromStartOfCall` is expected to fail.
