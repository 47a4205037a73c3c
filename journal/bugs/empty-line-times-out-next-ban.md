# An empty line after a request made the next ban time out

**Found by** an independent model-run test of the fixes of ban order.

**Symptom.** A client that ended a body with an extra CRLF got an immediate 504 for a ban after an idle period.

**Cause.** The time of arrival was taken at the first byte after the previous request.

**Fix.** Empty lines are skipped before a request begins.

**Test.** `BanArrivalTest.doesNotCountTimeSinceEmptyLineAfterEarlierRequest`
