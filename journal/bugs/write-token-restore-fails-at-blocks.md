# A restore with the write token closed the cluster, and then failed

- **Found by** an independent model-run test.
- **Symptom.** With blocks in the export, `import` began the restore and got a 403 for the blocks. Checks stayed refused until an admin intervened.
- **Cause.** Adding blocks had come to need the admin role, and the importer learned that only at the call.
- **Fix.** `RestoreSession` makes an admin read before it begins or joins a restore with blocks.
- **Cost.** One call.
- **Tests.** `RestoreRoleIT`.
