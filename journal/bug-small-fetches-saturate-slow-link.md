# Repeated small fetches keep a slow link saturated

- **Found by:** An independent model-run history check. **Open:** no fix was attempted.
- **Symptom:** After a pause of 10 s, a server behind a half-used link of 10 Mbit/s was still unready after 130 s. At 30 Mbit/s it recovered.
- **Cause:** Probably that only responses of 128 KiB or more extend a fetch's timeout of 100 ms. A build with a timeout of 10 s recovered.
- **Left to try:** Repeat a fetch only after its source has echoed a later heartbeat, as [chunk requests](bug-slow-link-rebuild-retries.md) do.
- **Test:** `DeltaFollowerTest.extendsFetchTimeoutAfterSlowSmallResponse` is expected to fail.
