# A rebuild over a slow link transferred its data many times

- **Found by** an independent model-run test of rebuilds behind a link with limited bandwidth. 0.4.0 has it too.
- **Symptom.** An emptied server received 4 to 10 times its data, and at 20 Mbit/s was not ready within 320 s.
- **Cause.** Fixed timeouts repeated requests whose responses were still queued. At 100 Mbit/s, 693 MB of deltas arrived for
  95 MB of distinct ones, and 172 MB of chunks for 96 MB. A duplicate delta response also ended the current fetch, which duplicated
  the next. Heartbeats waited in the same queue, so 40 checkpoint downloads were aborted.
- **Fix** ([details](../../docs/internals/replication.md)).
  - A request for chunks or archived entries is repeated only once the source has echoed a later heartbeat.
  - The permits for chunks and deltas, the size of an archive request, and the timeouts of delta fetches and history repairs follow
    the measured response times. A duplicate delta response ends no fetch, but counts as a measurement.
  - A download that waits for a permit renews its lease, with a chunk request beyond the manifest. Without that, 48 shards
    at 20 Mbit/s outwaited their leases, and then blocked each other's permits.
  - An independent model-run review found that this renewal was never called, and that a late response to a history repair counted as a
    slow fetch. The case of 180 groups and `keepsFetchTimeoutAfterLargeResponseWithoutFetch` fail without those corrections.

One to three runs each, with three servers on a loaded machine:

| Mbit/s | Shards | A peer's files | Before | After |
| --- | --- | --- | --- | --- |
| 20 | 12 | 76 to 80 MB | Not ready after 320 s and 745 MB | 50 to 60 s, 116 MB |
| 20 | 48 | 135 MB | Not measured | 80 s, 175 MB |
| 100 | 12 | 165 MB | 77 s, 909 MB | 18 s, 178 MB |
| 10,000 | 48 | 128 MB | 8 to 11 s, 175 MB | 9 to 13 s, 142 MB |

- **Cost.** A lost request is repeated up to one round trip later. While large delta responses are slow, and for 3 s afterwards, a fetch
  leaves a dead source later, after up to 9 s. With a round trip above 250 ms, a server keeps at most eight chunks in flight.
- **Slower links** needed [further fixes](small-fetches-saturate-slow-link.md).
- **Tests.** `CheckpointTest.sendsEachChunkOnceOverSlowLink`, `ArchiveTest.requestsEachRangeOnceOverSlowLink`, and in `DeltaFollowerTest`
  `keepsWaitingAfterDuplicateResponseToEarlierFetch`, `extendsFetchTimeoutOnlyWhileLargeResponsesAreSlow` and
  `extendsFetchTimeoutAfterLargeDuplicateResponse`.
