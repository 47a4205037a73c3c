# The search for an intermediary skipped the only working server

**Found by** an independent model-run test of cut links.

**Symptom.** With the root's leader cut from three of its four peers, only two of them were reached through the fourth, however long
the cut lasted.

**Cause.** All links shared one index into their candidates. Three links that each took two of three candidates in a round moved it by
six, so each link tried the same two for ever.

**Fix.** Each link counts its own searches, and a sole connected server is tried in every round.

**Cost.** At most one more probe in a round, on a server that has only one connection.

**Test.** `FrameRouterTest.reachesEveryPeerThroughItsOnlyLink`
