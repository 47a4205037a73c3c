# `renew-certificates` issued invalid certificates from a CA bundle

- **Found by** a model's review of the commands, and then reproduced.
- **Symptom.** With another CA first in `ca.pem`, as during a change of the CA, the command succeeded and `openssl verify` refused its certificates.
- **Cause.** The issuer's name came from the first certificate, and the signature from `ca.key`. `add-server` used the same code.
- **Fix.** The key selects its certificate from the bundle, and the command fails if it has none. It costs nothing.
- **Test.** `CertificateAuthorityTest`.
