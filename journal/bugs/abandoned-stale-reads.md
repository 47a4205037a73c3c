# Stale listings kept repeating after their clients had left

**Found by** an independent model-run test of requests.

**Symptom.** Listings with `maxLagMillis=1` and a long timeout kept one core busy without any client, and every large listing
got a 429.

**Cause.** A stale read that misses its bound starts again, and nothing told the gateway that the caller had gone.

**Fix.** `Callback.isAbandoned` does. Such a read gets one attempt with a newly confirmed version, so a client that only
half-closes its connection is still served, and then fails. Returning the slow result with `lagMillis` 0 was rejected: the
lag is defined up to the response.

**Test.** `RefusalRegressionTest.stopsRepeatingStaleReadOfAbandonedCall`
