# import refused Parquet files with empty pages

- **Found by** an independent model-run test.
- **Symptom.** A valid file was reported as damaged.
- **Cause.** Writers may emit a data page without values, which the library's column reader does not skip.
- **Fix.** `NonEmptyPages` leaves such pages out.
- **Test.** `InputFormatsTest`, with `payments-empty-pages.parquet`.
