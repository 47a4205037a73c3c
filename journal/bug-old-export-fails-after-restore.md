# The export of 0.3.0 failed on a restored cluster

- **Found by** an independent model-run test of restores.
- **Symptom.** `export`, `verify` and `ExportReader` of 0.3.0 failed for good once the cluster had a node without an edge or a ban change.
- **Cause.** That node's line had no `banned`, and the old reader takes each line with `node` for a ban change.
- **Fix.** The server's line also has `"banned": false` and `"bare": true`. The `export` command still writes the short form.
- **Cost.** Readers of 0.3.0 and 0.4.0 see an unban. `import` creates the node from that line too.
- **Test.** `RestoreRulesIT.exportsBareNodesForEveryReaderAndCountsBanChanges`.
