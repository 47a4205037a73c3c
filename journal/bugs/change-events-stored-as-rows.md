# Events of change data capture were stored as current rows

**Found by** an independent model-run test.

**Symptom.** The Kafka sink joined strangers through `card:0` and through Debezium's marker of an unchanged value, lifted a ban for a null state, and
wrote a deleted row again.

**Cause.** The converter replaces a null with the schema's default before the sink sees it. The marker was no placeholder, and only a null value
counted as a deletion.

**Fix.** A key or a state that equals its optional field's default is reported, unless the connector's properties turn that replacement off. Refusing
the configuration instead would stop every connector without a schema. The marker is a placeholder in its three encodings, no type and no reason.
`ChangeEvents` knows the usual fields that mark a deletion, and the sink and `import` report such a row: ignoring it would hide that its ban stays.
The sink also reports a large negative integer in JSON without a schema, which is what the converter makes of an unsigned id.

**Cost.** A connector needs two more properties to take a value that equals its default, and `verbatim.keys` for signed hashes.

**Test.** `RecordMapperTest`, `InactiveRowsTest.reportsDeletedRowOrUnavailableValue`
