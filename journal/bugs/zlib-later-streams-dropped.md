# Only the first of several zlib streams was read

**Found by** an independent model-run test of the importer.

**Symptom.** `cat part-*.deflate | import` stored the first part, with exit code 0.

**Cause.** The decompressor ends after one stream and ignores the rest.

**Fix.** `ZlibStreams` starts another at the remaining bytes. Concatenated zip and 7z archives, and Parquet files, lost all but one in the same
way, and are refused.

**Cost.** A Parquet file is read once more, to find the boundary of another.

**Test.** `InputFormatsTest.readsConcatenatedFramesAndRejectsTruncation`, `refusesConcatenatedArchives`,
`refusesConcatenatedParquetFiles`
