# Data after a zip archive was dropped

- **Found by:** An independent model-run test of `import`.
- **Symptom:** A zip archive followed by other data, or by a zip64 archive of equal size, lost that data with exit code
  0.
- **Cause:** The library searches backward for an end record, and follows its zip64 locator anywhere.
- **Fix:** Only zeros may follow the end record, and the zip64 record must end at its locator.
- **Cost:** None.
- **Test:** `InputOrderTest.refusesDataAfterZipArchive`
