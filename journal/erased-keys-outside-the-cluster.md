# Where an erased key can still be learned

**Problem.** A review listed the ways in which an erased key stays visible, and asked whether each is a hole.

| Way | Verdict |
| --- | --- |
| An export has the blocks' secret, so its holder can test guessed keys | Inherent. A block must stop the same key in a restored cluster, so whoever has a backup can restore it and test a key there, however the hashes are protected. Withholding the blocks from the read role would make its backups and `replicate` bring erased customers back. The secret gives no key that is not guessed. |
| An increment names removed keys in clear text | No gain for its reader. The source serves it only while it retains the `afterVersion`, at which the same token can read those keys. |
| Another node's reason, or a later request, names the key | The caller has stored that text. The cluster keeps only a hash of the key, so it cannot find the key inside other text. |
| The servers' text logs | They are outside the data directory, and the operator rotates them. |
| A standby is promoted before its retention has started | It now has the source's `historyDays`, so the key is purged within the same deadline. For `erase --now`, the manual asks for `retain`. |
| Without `historyDays`, plain `erase` purges nothing | A purge ends the history of the whole graph, which must not happen unasked. The command says so, and prints the `retain` that purges. |
