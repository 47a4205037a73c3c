# A checkpoint inside the imported directory prevented its resume

- **Found by** an independent model-run test of `import`.
- **Symptom.** The second run of `import --checkpoint DIR/progress DIR` was refused.
- **Cause.** Every file in the directory was input, also the checkpoint that the first run had left.
- **Fix.** The checkpoint and its temporary file are never input.
- **Test.** `BanOrderClusterTest.resumesFromCheckpointInsideImportedDirectory`.
