# Damage that plain text does not show

- **Found by** independent model-run tests of `import`.
- **Symptom.** A file that was cut inside its last column stored `card:12` for `card:1234`. `zcat damaged.gz | import` stored altered keys.
- **Fix, in part.** A last row without a line end is bad if its last key is shorter than at least 20 earlier ones that all have one length. That covers
  hashes, UUIDs and fixed-width numbers. It costs a bad row for a complete file of that form, until its line end is added.
- **No fix for the rest.** The importer's result depends only on the bytes that it reads.

| Input | A valid input with the same bytes |
| --- | --- |
| Keys of varying length, cut inside the last one | A complete file without a last line end, which RFC 4180 allows. Refusing those would still miss a cut at a line end. |
| The output of `zcat` for a damaged file | An intact file with the altered keys. The checksum and the exit code of `zcat` do not pass through the pipe. |
| A quoted field whose lines are complete rows | Rows with two stray quotes. The row is reported and not stored, which is the safe choice of the two. |
| The start of a pipe, before a ban | The start of an endless pipe without that ban. Waiting for the end would never store the edges of a continuous feed. |

A compressed file that is passed as it is has none of the first two problems, since its checksum is verified before the first write.

- **Tests.** `MisreadInputTest.reportsLastKeyThatIsShorterThanAllOthersUnlessItsLineEnds`. Expected to fail, in the order of the table:
  `storesNoTruncatedKeyOfVariableLength`, `BanOrderClusterTest.storesNothingThatAnotherProgramDecompressedFromADamagedFile`,
  `MisreadInputTest.readsMultiLineFieldWhoseLinesAreCompleteRows`, `BanOrderClusterTest.writesTheBansOfAPipeBeforeItsEarlierEdges`.
