# A token rotation cancelled a bulk load

- **Found by** an independent model-run test of the clients.
- **Symptom.** One server refused a batch with a 401. `import` cancelled the load as "bad input" on another, and deleted its checkpoint.
- **Cause.** Every rejection counted as bad input.
- **Fix.** Only a 400 or a 413 does. After another error, the command resumes with a valid token.
- **Cost.** None.
- **Test.** `BulkImportClusterTest.keepsLoadResumableAfterRefusedToken`
