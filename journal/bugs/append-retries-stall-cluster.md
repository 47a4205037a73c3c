# Retries of appends kept a slow cluster from completing any write

**Found by** a model-run test of the leads of 0.4.0, one of which was a write of 10,000 edges that failed for 40 s.

**Symptom.** On three cold servers with too little processor time, `import` of keys of about 230 bytes stored almost nothing, and failed
with a 429 after 60 s. Release 0.4.0 and a heap of 700 MiB instead of 320 made no difference. In 40 s, one server received 800 MB
from its peers while at most 30,000 edges were acknowledged.

**Cause.** A gateway sent each unanswered append again every 100 ms with all its edges, even after the leader had answered
`IN_PROGRESS`. Once appends took longer than that, the copies multiplied the load, which caused elections and further copies.

**Fix.** A retry is a probe without edges. The edges go again only to a new leader, or after `UNKNOWN_CALL` in answer to a probe
that followed their last copy. So the copies follow the leader's answers and no timer. The same import of 150,000 edges then ended
in 30 s on the same busy machine. A delay in proportion to the payload helped less (41 s), and would have delayed the 503 of a
shard without a majority.

**Cost.** One more round trip for an append that was lost, or that was refused by the server that then won the election. One byte
in each append. The retries of bans and of lookups still carry their keys.

**Tests.** `DispatcherTest.sendsAnAppendAgainOnlyOnceForProbesThatTheLeaderAnswersLate`,
`PaymentMessagesTest.sendsEdgesOnceToASlowLeader` and `sendsLostEdgesAgainAfterAProbe`.
