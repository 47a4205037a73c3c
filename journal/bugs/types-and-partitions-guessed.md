# Missing and misplaced types were stored in silence

**Found by** an independent model-run test.

**Symptom.** A type cell of `NULL` or `\N` became a type, JSON's `edge_type` became `link`, a link written as `card_id,card:, paid_with` kept the
space, and a partition `banned=__HIVE_DEFAULT_PARTITION__` banned its rows.

**Cause.** Only an empty cell counted as missing, only tables knew the second name, and only a false state stopped a partition.

**Fix.** `TypeCells` knows the usual texts of a null, but not words such as `unknown`, which can be real types. JSON Lines take `edge_type`, links are
stripped, and a partition by the ban state must be true.

**Cost.** Importing such a file again adds its edges with the corrected type.

**Test.** `InactiveRowsTest`
