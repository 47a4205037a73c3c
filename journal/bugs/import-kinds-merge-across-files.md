# Ids of two kinds became one node across files

- **Found by:** An independent model-run test of `import`.
- **Symptom:** Account 7 of one file and card 7 of another became one node. So did numeric ids below a header file in a
  sibling directory.
- **Cause:** Each file had its own record of the forms of ids, and a header file that described no file was ignored.
- **Fix:** All files and threads of a run share the record. A file without a header is refused after an unused header
  file.
- **Cost:** Not measured.
- **Test:** `InputOrderTest.stopsAtIdsOfTwoKindsInDifferentFiles` and `refusesHeaderlessFileAfterUnusedHeaderFile`
