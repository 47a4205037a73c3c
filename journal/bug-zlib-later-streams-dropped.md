# Only the first of several zlib streams was read

**Found by** an independent model-run test of the importer.

**Symptom.** `cat part-*.deflate | import` stored the first part, with exit code 0.

**Cause.** The decompressor ends after one stream and ignores the rest.

**Fix.** `ZlibStreams` starts another at the remaining bytes. Concatenated zip and 7z archives lost all but one in the same
way, and are refused.

**Test.** `InputFormatsTest.readsConcatenatedFramesAndRejectsTruncation`, `refusesConcatenatedArchives`
