# An LZ4 file stalled the import for 30 s

- **Found by:** An independent model-run test of restores and imports.
- **Symptom:** The import stood still in the first 2 MB of text.
- **Cause:** The mark for the sample stayed valid for 2.3 million characters, and each of the decompressor's short reads
  copied the text after it.
- **Fix:** The mark is released after the sample.
- **Test:** `InputParsingTest.releasesSampleOfStreamWithShortReads`
