# A failed ban blocked its keys for a second

- **Found by:** An independent model-run history check.
- **Symptom:** After a client had closed its connection during an unban, the next ban of that node took a second. If a load ended
  in that second and an unban followed the ban, the ban got a 503 on a healthy cluster.
- **Cause:** The failed request kept its position in the leader's queue until that expired. The load's switch made the waiting ban
  resolve its labels again, and its new position was outside the concurrency window.
- **Fix:** When a request fails, each part that has sent an attempt sends one without keys, which replaces it in the queue. That
  message is sent once, and the expiry remains for its loss.
- **Cost:** One message for each shard of a failed request.
- **Test:** `BanOrderTest.cancelledUnbanDoesNotDelayNextBan`
