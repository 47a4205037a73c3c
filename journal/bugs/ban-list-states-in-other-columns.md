# Ban lists banned cleared accounts, missed the real ones, or lost their order

- **Found by** independent model-run tests.
- **Symptoms,** each with exit code 0:
  1. A `status` column of `active` and `cleared` banned every row. So did a JSON state that was nested, or absent from the first 200 lines. Such late reasons were dropped.
  2. A list without its prefix created and banned `5001`, and left `account:5001` alone.
  3. A headerless list that began with its only word lost that ban. psql's `COPY 2` was banned.
  4. A list's own `version` field overrode the order of rows and files.
- **Causes.** The search for states knew only booleans and `unban`, and only the sample's columns. No rule asked the cluster. The parser passed on the version of a line that was no export.
- **Fix.** `BanStateSearch` also judges names and words, and sees every field of every JSON line. `BanListCheck` asks the cluster about what the file cannot show: whether
  the header is a node with an edge, and whether bare ids belong to a graph of prefixed keys. Only an export's lines have versions.
  A further test showed that the colons of IPv6 and MAC addresses counted as prefixes, and that the header `node` needed the shard of that word. Both are fixed.
- **Rejected.** Refusing every header of an unknown word would break files that are right today. The cluster's answer refuses only those that are doubtful.
- **Remains.** A second header that shares one word, and a word that is joined to a header, equal valid rows. They store a junk key, and lose no ban.
- **Cost.** A few reads before a ban list with a detected header or bare ids.
- **Test.** `BanListFieldsTest`, `BulkImportClusterTest.refusesBanListThatMissesTheClustersNodes`.
