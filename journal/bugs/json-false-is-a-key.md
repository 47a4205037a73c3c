# A JSON `false` became a key

**Found by** an independent model-run test of the importer.

**Symptom.** With `--link`, accounts whose device was `false` were joined through `device:false`.

**Cause.** `JsonTable` refused nested values and fractions, but not booleans.

**Fix.** A boolean is no key, also in Parquet. A line is also bad if it has no key field, spells one differently, or has a
ban state that the sample lacked.

**Test.** `MisreadInputTest.reportsRowAndKeepsOthers`
