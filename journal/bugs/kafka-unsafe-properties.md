# Valid properties made the Kafka sink join strangers or drop bans

**Found by** an independent model-run test.

**Symptom.** Without prefixes, account 1002 and card 1002 were one node. With `verbatim.keys`, `false` was a device. With only `errors.tolerance=all`,
an unparsable ban vanished. The records of aborted transactions were applied.

**Cause.** Only `import` knew the kinds of columns and refused booleans. Connect tolerates a converter's failure before the sink sees it, and reads
uncommitted records by default.

**Fix.** `ColumnKinds` is shared, and only one kind may have bare numbers. A boolean is never a key. Tolerance without a report is refused. The
aborted transactions have [their own entry](kafka-aborted-transactions.md).

**Cost.** A connector with only `errors.tolerance=all` needs another property.

**Test.** `RecordMapperTest`: `refusesNumbersOfTwoKindsWithoutPrefixes`, `refusesBooleanAsVerbatimKey`, `refusesToleranceWithoutReport`
