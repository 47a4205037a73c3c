# `status` did not name a server that had missed a rotation

**Found by** an independent model-run test of these fixes.

**Symptom.** With the new token it listed no exception, and said `UNAVAILABLE` for the groups that this server led.

**Cause.** A 401 counted as no answer.

**Fix.** A server that refuses the token is an exception, and the other servers' word on its leaderships counts.

**Test.** `DeploymentIT.givesAddedServerTheSettingsInUseAndReportsDifferences`
