# `NoneType`, `Optional[null]`, `#N/D` and `TBD` were accepted as ids

**Found by** a model-run check of the manual's promises.

**Symptom.** Each such id connected all accounts that lacked the value.

**Cause.** The built-in list lacked them.

**Fix.** They and their siblings are in the built-in list, which also applies to the configurations of earlier releases.
Only requests are validated, so stored logs replay unchanged, and stored keys can still be read, unbanned and restored.

**Cost.** A cluster in which one of them is a real id needs `!ID` in `placeholderIds`.

**Test.** `PlaceholderTest.refusesAMarkerInTheImporterAndOverHttp`
