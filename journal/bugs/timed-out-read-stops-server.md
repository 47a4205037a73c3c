# A read that timed out stopped the server

- **Found by** an independent model-run test of the repairs of damage.
- **Symptom.** `ETIMEDOUT` or `ELOOP` from one checkpoint file ended every start.
- **Cause.** The new list of errors that count as damage lacked them.
- **Fix.** It has them, and `ENOLINK`.
- **Test.** `FileCallsTest.takesOnlyDeviceErrorForDamage`.
