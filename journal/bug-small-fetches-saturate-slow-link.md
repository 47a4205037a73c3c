# Repeated small fetches keep a slow link saturated

- **Found by:** An independent model-run history check. **Open:** no fix was attempted.
- **Symptom:** After a pause of 10 s, a server behind a half-used link of 10 Mbit/s was still unready after 130 s. At 30 Mbit/s it recovered.
  In a second test, rebuilds at 5 to 10 Mbit/s received their data 2 to 4 times, and one at 2 Mbit/s had no verified replica after 130 s.
- **Cause:** Probably that only responses of 128 KiB or more extend a fetch's timeout of 100 ms. A build with a timeout of 10 s recovered.
  `DeltaBudget` also resets that extension after 3 s without such a response, although fetches are outstanding.
- **Left to try:** Repeat a fetch only after its source has echoed a later heartbeat, as [chunk requests](bug-slow-link-rebuild-retries.md) do.
- **Test:** `DeltaFollowerTest.extendsFetchTimeoutAfterSlowSmallResponse` is expected to fail.
