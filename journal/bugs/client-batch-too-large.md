# A valid batch of the Java client got a 413

- **Found by** a model's review of the commands, and then reproduced.
- **Symptom.** An `EdgeWriter` with batches of 10,000, as in `import --batch-size 10000`, failed on long keys of characters above U+FFFF.
- **Cause.** The JSON encoder escaped each such character in 12 bytes, so the body had over 17 MB. ASCII keys never reached the limit of 16 MiB.
- **Fix.** They are written as 4 bytes of UTF-8, so the largest valid write has 12.4 MB. An unpaired surrogate is still escaped, and the
  server refuses it. It costs nothing.
- **Test.** `RequestEncoderTest`.
