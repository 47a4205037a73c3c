# A damaged input stored false edges and bans

- **Found by:** An independent model-run test of `import`.
- **Symptom:** One flipped bit in a gzip file stored edges or bans that the file never had, before its checksum failed.
  A ban list that stopped after its first lines left edges without their bans.
- **Cause:** Only exports were read to their ends before the first write, and the scan for bans ignored its errors.
- **Fix:** Before the first write, `import` reads every compressed or archived source to its end, and any error in the
  scan for bans refuses the run. A compressed pipe is copied first.
- **Cost:** Compressed input is decompressed twice. A compressed pipe needs temporary space, and is imported after its
  end. `--bulk` is unchanged.
- **Test:** `BanOrderClusterTest.storesNothingOfAFileOrAPipeWithAWrongChecksum` and
  `storesNothingIfABanListStopsAfterItsSample`
