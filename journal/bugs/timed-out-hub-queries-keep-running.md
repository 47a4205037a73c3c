# Rankings of hubs kept running after their timeouts

**Found by** an independent model-run test of limits.

**Symptom.** After 48 clients had called `/v1/hubs` for 40 s beside a node with 1.5 million edges, none had an answer. 15 s later the idle cluster still gave a 504, and writes stalled for seconds.

**Cause.** A replica never learned that a request had ended, and ran up to 1,024 rankings in turns on the worker of the merges. Searches and listings outlived their requests in the same way.

**Fix.** A replica gives up any scan whose gateway has stopped repeating it, and the edge store skips its remaining steps. It runs one ranking at a time, and refuses those that would wait long.
A gateway no longer fails a scan because its hedge was refused while another replica works on it. [The design](../read-overload.md) has the options.

**Result.** The same burst had 21 answers, 1,798 refusals and 11 timeouts. The query after it took 0.54 s, against 0.37 s before, and the slowest write 0.4 s.

**Cost.** A timer of 100 ms on a replica with running scans. A gateway that stalls for over 400 ms makes its long scans start again.

**Test.** `ReadOverloadTest.stopsRankingWhoseRequestHasTimedOut` and `answersSomeRankingsOfABurstAndRefusesTheRest`, `EdgeReadCostTest.readsNothingForAbandonedCalls`
