# A ban list with vertical bars banned the wrong keys

**Found by** an independent model-run test of the importer.

**Symptom.** `--bans` on `account:5001|true` banned a new node of that name, with exit code 0.

**Cause.** A ban list was never split at a vertical bar or at whitespace, since keys such as `auth0|7` and addresses contain
them.

**Fix.** A header that splits decides the delimiter. Without one, a list whose lines all split is refused. In a list of one
column, each row that looks like several fields is reported.

**Cost.** A list of such keys without a header needs `--delimiter ,`.

**Test.** `MisreadInputTest.readsUnambiguousInput`, `refusesAmbiguousInputBeforeAnyEdge`
