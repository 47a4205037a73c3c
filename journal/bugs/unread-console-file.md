# Unread console files exhausted direct memory

**Found by** an independent model-run test of requests.

**Symptom.** 4,000 connections that requested `/console/d3.js` and did not read blocked the event loop in
`Bits.reserveMemory`.

**Cause.** Static files had no reservation, and each connection copied a 128 KiB slice to direct memory. The same mistake was
in `/v1/components`: a request of 40 KB has a response of 1 MB, which was counted but never refused.

**Fix.** The socket's queue counts in [`ClientBuffers`](request-heads.md). Static files stay out of the large requests'
budget, because clients without a token could otherwise make imports wait. A large response to a smaller request is a 429
while unread responses exceed that budget.

**Test.** `ClientBuffersTest.closesConnectionsThatDoNotReadStaticFiles` and `boundsUnreadLargeResponsesToSmallRequests`
