# `status` said `HEALTHY` with expired certificates

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** With expired peer certificates `/health/ready` was a 503 everywhere. Yet `status --check` exited with 0, and each server was restartable.
- **Cause.** Only that probe checked the expiry.
- **Fix.** The status, and so the metrics and the other probe, are not ready and name the expiry in `restartBlocker`.
- **Cost.** None. New certificates need no restart.
- **Test.** `AccessControlTest.failsReadinessOnceCertificateHasExpired`
