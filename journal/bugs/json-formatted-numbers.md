# Formatted numbers passed in JSON Lines and after a prefix

**Found by** an independent model-run test of the importer. The journal had listed the other spellings.

**Symptom.** The owners of different cards were joined through `card:4.11111E+15`. `1.001`, full-width digits, padding
inside quotes and no-break spaces made nodes that no check names.

**Cause.** Only tables checked for formatted numbers, and only on the whole cell.

**Fix.** `RecordSink` applies `KeySpelling` to every key of every format, except those of an export.

**Cost.** Real keys of these forms need `--verbatim-keys`.

**Test.** `MisreadInputTest.reportsAlteredKeyInEveryFormatButKeepsItInExport`
