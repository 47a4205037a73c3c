# A duplicate Parquet column gave an internal error

- **Found by** a model's review of the commands, and then reproduced.
- **Symptom.** `cannot decode the Parquet file: Cannot invoke ... because "page" is null`.
- **Cause.** The library finds pages by a column's path, so two readers consumed the pages of one column.
- **Fix.** The file is refused with the column's name. It costs nothing.
- **Test.** `InputFormatsTest.refusesParquetWithDuplicateColumn`.
