# A part of a load could not be repeated with `--completes-restore`

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** `import` advised that repetition, and then refused it as another input.
- **Cause.** The option was part of the input's id, although it selects no edge.
- **Fix.** The id is computed as if the option were absent.
- **Test.** `InputOrderTest.describesOptionsAsLoadsOfRelease040StoredThem`.
