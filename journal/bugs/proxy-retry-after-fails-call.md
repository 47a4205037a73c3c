# A proxy's 503 with `Retry-After` failed a call beside a working URL

- **Found by** an independent model-run test of the Java client.
- **Symptom.** One of two proxies answered 503 with `Retry-After: 120`. Calls that got it failed at once, and `import` stopped.
- **Cause.** The header delayed the retry on any server, and the delay exceeded the call's timeout.
- **Fix.** It counts only with a 429, as docs/client.md says.
- **Test.** `FailoverTest.movesOnAtOnceFromProxyThatAnnouncesLongMaintenance`.
