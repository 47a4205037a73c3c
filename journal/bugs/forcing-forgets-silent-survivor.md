# Forced empty servers forgot a survivor that had fallen silent

- **Found by** an independent model-run test of forced recoveries.
- **Symptom.** The survivor hung, and both empty servers were then forced. They served an empty graph, although the procedure says that they wait.
- **Cause.** The election floor came only from contacts that had not expired.
- **Fix.** An empty replica remembers the newest log that it has heard of until its restart.
- **Test.** `ForcedVerificationTest.waitsForSurvivorThatStopsDuringForcing`.
