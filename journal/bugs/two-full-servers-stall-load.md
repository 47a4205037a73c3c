# A bulk load retried without end beside two full servers

**Found by** an independent model-run history check.

**Symptom.** Each group kept a majority and ordinary writes succeeded, but the load was at its twelfth attempt after 150 s.

**Cause.** A server that had stopped its replicas still got workers, and each attempt avoided only the server that had failed
the last one.

**Fix.** Such a server counts as not ready, so work is kept off it. A load remembers every server that has failed it, and
among those prefers the earliest.

**Test.** `BulkLoadTest.endsBesideFullServersThatLeadDifferentShards`
