# `POST /v1/nodes` returned a version below that of an earlier write

**Found by** an independent model-run check of recorded histories.

**Symptom.** A cut-off server answered a request whose nodes all existed with version 1, after a ban had returned version 2.

**Cause.** If no part appended, `NodeWrite` returned the version of whichever replica had answered.

**Fix.** Such a request confirms a version with the root, like a fresh read.

**Cost.** One round trip to the root, and a 503 without its majority.

**Test.** `BanOrderTest.nodeWriteThatCreatesNothingHasVersionOfEarlierBan`.
