# On a full disk, commands printed a stack trace or lost their summary

- **Found by** an independent model-run test of `import` and `export`.
- **Symptom.** With a full temporary directory, Zstandard and Parquet files gave a stack trace. `import --json` exited with 0 although its output was lost.
- **Cause.** A codec that cannot unpack its native library throws an `Error`, which the handler of exceptions never saw. `import` did not ask its writer for errors.
- **Fix.** Every command reports a `LinkageError` in one line. `import --json` checks its output like the queries.
- **Limit.** A Parquet file with Snappy still prints a stack trace.
- **Tests.** `MainTest.reportsMissingNativeLibraryInOneLine` and `failsImportWhoseJsonSummaryIsLost`.
