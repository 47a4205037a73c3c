# A ban behind an abandoned request can get a 503

- **Found by** an independent model-run check of clients' histories. **Open:** no fix was attempted.
- **Symptom.** On a healthy cluster, a ban without `basedOnVersion` was refused beside a concurrent unban, while a bulk load finished.
- **Cause.** An abandoned unban locks its key for 1 s, so the ban counts as [delayed](concurrent-bans-refused.md).
- **Left to try.** Release the ticket of a request that has failed.
- **Test.** `BanOrderTest.acceptsConcurrentOppositeRequestsThatWaitedForLeader` is expected to fail for the same refusal, after another kind of wait.
