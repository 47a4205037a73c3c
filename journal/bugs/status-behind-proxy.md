# Through a proxy, `status` reported a working cluster as unavailable

- **Found by** an independent model-run test of the clients.
- **Symptom.** Only a proxy reached the servers. `status` said `UNAVAILABLE` and listed groups without a leader.
- **Cause.** A leader counted only if it answered the command at its own URL.
- **Fix.** It also counts if a ready server names it and hears from it. The result is `DEGRADED`, because the command cannot verify the other servers' readiness.
- **Test.** `StatusReportTest.countsUnreachableLeaderOnlyWhileItsPeersHearIt`.
