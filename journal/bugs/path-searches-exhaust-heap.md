# Concurrent searches for paths exhausted the heap

**Found by** an independent model-run test of limits.

**Symptom.** 150 clients searched a component of 4,000 nodes with 400 edges each. A server with 700 MiB exited with `OutOfMemoryError` within a minute, without a 429.

**Cause.** A search held the first page of up to 2,048 nodes, 16 MiB, and with each page the frame that had brought it. Only its visited nodes were counted. Searches of up to 16 KiB were never refused,
and the gateways of checks and the protocol loop each had the whole budget.

**Fix.** Pages are copied out of their frames and counted, and so are skipped hubs. A slice of large nodes is shorter. At the bound the newest large search fails, and then small ones. A replica has a bounded number of results in flight.

A bound on memory alone would have left dozens of searches that share the processors until all time out. So only four long searches run at a time ([design](../read-overload.md)).

**Result.** Three servers on four cores. 700 MiB and 150 clients: 140 answers, 7,906 refusals and no 504. 320 MiB and 1,500 clients: 52 answers, 55,243 refusals and no 504.

**Cost.** One copy of each page that a call returns, and two additions. A 17th concurrent long search on a server is refused even if the memory would hold it.

**Test.** `ReadOverloadTest.answersSomeLongSearchesAndRefusesTheRestEarly` and `failsTheYoungestSearchesWhoseHeldPagesExceedTheMemory`
