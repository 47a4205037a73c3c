# Repeated fetches kept a slow link saturated

- **Found by** two independent model-run tests of catch-up behind a link with limited bandwidth.
- **Symptom.** After a pause of 10 s, a server behind a half-used link of 10 Mbit/s was still unready after 130 s. Rebuilds at 5 to 10 Mbit/s
  received their data 2 to 4 times, and one at 2 Mbit/s had no verified replica after 130 s.
- **Causes**, from a trace of the received messages:
  1. Each timeout of a delta fetch added a response to the queue that had caused the timeout.
  2. A large frame makes a slow link look silent, so heartbeats went through an intermediary. Their echoes overtook the queued chunks,
     which then counted as lost.
  3. The source of a checkpoint or of archived entries timed out after 3 s, although its response was queued.
  4. A request for archived entries was forgotten once its source's heartbeats were 1.6 s late. At 2 Mbit/s the responses themselves
     caused that delay, so nearly all were discarded.
- **Fix** ([details](../../docs/internals/replication.md)).
  1. After a timeout, a source gets no fetch until it has answered a later probe (`FetchGate`). The timeouts are unchanged.
  2. After a route change, only the echo of a heartbeat that was sent 2 s later shows a loss.
  3. Those timeouts need an echo too.
  4. A late response is used, and its request is not sent again without an echo.

| Case, with three servers on a loaded machine | Before | After, one or two runs |
| --- | --- | --- |
| A pause of 10 s beside 2,500 edges/s, 10 Mbit/s | Not ready after 130 s | Ready within 15 s |
| Rebuild of 87 MB, 10 Mbit/s | 147 to 209 s, 172 to 261 MB | 89 s, 110 MB |
| Rebuild of 26 MB, 5 Mbit/s | 168 s, 103 MB | 51 s, 32 MB |
| Rebuild of 100,000 edges, 2 Mbit/s | No replica verified after 130 s | 83 s, 21 MB |

- **Cost.** The first fetch from a server after its timeout waits for a round trip and up to 10 ms. After a route change, a lost request for
  chunks or entries is repeated 2 s later, or up to 10 s while routes keep changing. A source whose heartbeats arrive, but which receives nothing
  on any route, is left after 13 s instead of 3 s. No message or format changed.
- **Open.** At 1 Mbit/s, a rebuild from checkpoints had not ended after 200 s. One chunk takes 2.1 s, so its source looks dead, and the source's
  lease of 5 s can expire. In simulation the download ends without the first rule and with a lease of 60 s. That was not kept, because a
  hung source would then hold the server's permits for 13 s for each shard.
- **Tests.** `DeltaFollowerTest.repeatsNoFetchWhileRepliesToProbesAreDelayed` and `asksSourceAgainOnlyAfterReplyToProbeThatFollowedTimeout`,
  `FrameRouterTest.reportsEachRouteChangeToDestination`, `CheckpointTest.repeatsNoChunkRequestWhileRouteChanges` and
  `ArchiveTest.usesResponseThatHasDelayedHeartbeatsOfItsSource`. `CheckpointTest.finishesDownloadThatDelaysHeartbeatsOfItsSource` is expected to fail.

Such a server also logged a round trip of "0 microseconds", the value for too few timely probes. The log now says "unknown".
