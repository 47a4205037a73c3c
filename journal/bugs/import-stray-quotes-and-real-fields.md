# Stray quotes still dropped rows, and real multi-line fields were refused

- **Found by:** An independent model-run test of restores and imports.
- **Symptom:** Rows between stray quotes were lost with exit code 0 if they had a space after the comma, or omitted
  their last field. Conversely, a note with `total 1,200 EUR` or an indented JSON cell was a bad row, and no option
  accepted it.
- **Cause:** Spacing and width outweighed the keys of a line.
- **Fix:** A line whose keys have the shapes of their columns is a row, whatever its spacing and width. A line with an
  escaped quote, or with its first comma inside a number, is a row only then. `--multi-line-fields` accepts every such
  field.
- **Cost:** An address line such as `2, 14, 62701, USA` in a table of numeric ids needs the option. Still open: a
  closing line without any delimiter, as in `5002"`, equals a note that ends in a number. Reporting it would refuse
  those notes.
- **Test:** `MisreadInputTest`; `readsOrReportsKeyThatEndsWithStrayQuote` is expected to fail
