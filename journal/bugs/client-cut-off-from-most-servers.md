# A client that reached only one server of three did not use it

- **Found by:** An independent model-run test of the clients.
- **Symptom:** With its packets to two servers dropped, a client's calls on streams timed out for about 5 s. Calls over HTTP did not.
- **Cause:** A silent majority counted as a stall of the whole cluster, in which calls keep their servers and are not hedged.
- **Fix:** That assumption ends once some server has stayed healthy for 200 ms. Health only steers calls, so no answer depends on this time.
- **Test:** `StreamFaultTest.usesOnlyServerThatAnswersWhileMostAreSilent`
