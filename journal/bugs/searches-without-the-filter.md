# Searches get no answer while the filter of the nodes near bans is unusable

**Found by** the [run of the real graph](../full-size-0.7.0.md).

**Symptom.** At 300,000 edges/s on 200 servers, a fifth of the payments had their search refused: for 131 s after the bulk load, for at least 9 s after an expiry, and for 4 s after a kill of the builder. No answer was wrong.

**Cause.** A search prunes only with a filter that provably covers its edges and its bans. A large load or a restart of all servers discards the filter, an expiry makes the builder check every hub, and without a builder no new ban is covered. Unpruned searches then saturate
the machines, which also slows the build.

**Fix.** None yet. A load or an expiry could extend the filter before its switch, from the staged data. A filter on disk would outlast a restart of all servers. A gateway could expand the few uncovered bans itself.
While a build runs, large unpruned searches could yield to it.

**Tests.** `BallFilterTest.prunesFirstSearchAfterRestartOfAllServers` and `prunesRightAfterCrashOfBuilder` are expected to fail. The load and the expiry have none, because their work takes no time on a small graph.
