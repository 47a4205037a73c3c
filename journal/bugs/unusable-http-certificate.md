# A reload accepted an HTTP certificate outside its validity

**Found by** an independent model-run test of clients.

**Symptom.** A separate HTTP certificate that had expired or was not yet valid replaced a valid one, and every new client
connection failed. For one that was not yet valid, `/health/ready` stayed 200.

**Cause.** The test handshake for that certificate trusts any issuer, and so checked only the key.

**Fix.** A reload keeps the previous files, logs why and tries again each second. A start refuses a certificate that is not
yet valid. It still accepts an expired one, which the readiness probe reports, so that the replicas keep running.

**Test.** `ServerSecurityTest.keepsHttpCertificateUntilItsReplacementIsValid`
