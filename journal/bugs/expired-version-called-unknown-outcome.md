# The clients reported a refused write as one of unknown outcome

- **Found by** an independent model-run test.
- **Symptom.** A ban with an expired `basedOnVersion` raised the error that says the write may have taken effect.
- **Cause.** `VERSION_EXPIRED` was missing from the rejections, in Java and in Python.
- **Fix.** Both list it.
- **Test.** `BulkImportClusterTest.acceptsRequiredVersionAndResumesCheckpointAfterRetention`.
