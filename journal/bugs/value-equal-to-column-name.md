# A value that equalled a column's name stopped an import, and no option helped

- **Found by** an independent model-run test of `import`.
- **Symptom.** `bob_jones,user` below `user,role`, or `bob,Target` below `source,target`, was refused as another header. 0.4.0 had loaded both.
- **Cause.** One matching cell counted as proof of a concatenated file's header.
- **Fix.** Such a row is ambiguous: the header of a file with one renamed column has the same text. The message says so, and `--verbatim-keys` accepts it. Two names still make a header.
- **Correction.** An independent model-run test of that fix read real second headers as data with the option. It now applies only if most of the earlier sampled keys of each key column are words. Three looser forms let such headers pass.
- **Open.** In the first row no option accepts such a cell, and among words the option also accepts a real header. Each form that closed one of these widened the other.
  `acceptsColumnNameAsValueInFirstRow` and `refusesOtherHeaderBelowWordsWithVerbatimKeys` are expected to fail.
- **Test.** `WordKeysTest.acceptsValueThatEqualsColumnNameWithVerbatimKeys`.
