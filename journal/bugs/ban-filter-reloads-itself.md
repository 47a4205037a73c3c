# The filter of banned keys discarded itself

- **Found by** an independent model-run review of the code.
- **Symptom.** With millions of bans, each gateway thread loaded them five or six times. Later all gateways reloaded at about the same ban, and looked up every visited node meanwhile.
- **Cause.** The Bloom filter started at 1,024 words, and could grow only by starting empty.
- **Fix.** Each server has one set of the short hashes, which grows in place. A Bloom filter sized from the count of bans would still reload once that count had grown.
- **Cost.** 3 bytes for each ban, or 17 MB for 4.7 million, and up to three cache misses for a test instead of one.
- **Test.** `BanFilterTest.growsWithoutAnotherLoad`.
