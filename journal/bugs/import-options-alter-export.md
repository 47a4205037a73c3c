# The options for a table changed an export in the same run

- **Found by:** An independent model-run test of restores and imports.
- **Symptom:** With `--encoding windows-1252` for a ban list, a backup's non-ASCII keys were restored and banned as
  other keys, with exit code 0. `--type` and the prefixes changed its edges likewise.
- **Cause:** Every option applied to every input.
- **Fix:** An input whose first line is as `export` writes it is read without the options that describe tables. If those
  options can only be meant for it, or it is concatenated with other lines, the run is refused. So is an export under
  `--bans` or `--link`.
- **Cost:** Another program's lines in exactly the form of an export take a prefix or `--type` only without their
  `version`.
- **Test:** `ExportInputTest`
