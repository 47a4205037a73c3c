# Two intact servers at different versions deadlocked beside an abandoned directory

**Found by** an independent model-run test of the comparison of histories.

**How it showed.** Three servers ran 0.3.0, then 0.4.0, and were rolled back. Server 1 stopped four writes before server 0. They started
0.5.0, server 2 with its abandoned directory, which became `diverged`. The others elected no leader, even after server 2 was emptied.
Only a restart of server 0 ended the outage.

**Cause.** Server 2 differed from server 0 after server 1's prefix, so that prefix did not count. Server 1 could catch up only from
server 0, which neither serves deltas nor campaigns while it is unconfirmed. Server 0 never asked server 2 again, so the result outlived the directory.

**Fix.** `HistoryComparison` keeps asking a voter that differs. A server that is diverged by its content still admits those queries, and
answers with an `Abstention`, which removes its result. It does not count as a confirmation. Silence removes no result, because the silent
server may be the intact one. A replica logs a conflict without a majority, with the remedy.

**Cost.** One new message, and one query every 100 ms while a conflict lasts.

**Test.** `AbandonedUpgradeTest.servesAtDifferentVersionsBesideDivergedServer`. `awaitsLoadingVoterAfterConfirmationOfCommonPrefix` covers the emptied server.
