# The export of 0.3.0 failed on a restored cluster

- **Found by** an independent model-run test of restores.
- **Symptom.** `export`, `verify` and `ExportReader` of 0.3.0 failed for good once the cluster had a node without an edge or a ban change.
- **Cause.** That node's line had no `banned`, and the old reader takes each line with `node` for a ban change.
- **Fix.** The server's line also has `"banned": false` and `"bare": true`. The `export` command still writes the short form.
- **Cost.** Readers of 0.3.0 and 0.4.0 see an unban. `import` creates the node from that line too, but that of 0.4.0 does not, as an
  independent model-run test of old commands showed. No line suits both readers: 0.3.0 needs `banned`, 0.4.0 needs its absence, and
  their requests are equal. The fix stays, because such a node has no edge and no ban, and the file still has it, while the old bug
  stopped every backup.
- **Test.** `RestoreRulesIT.exportsBareNodesForEveryReaderAndCountsBanChanges`.
- **The first case** restores a tiny export of 0.3.0, which often has [no proof](restore-ends-without-a-shard.md) of being whole,
  and then leaves the restore open. It now needs `--completes-restore`. A model that wrote neither change judged that form as strict:
  it fails on 0.4.0, passes on 0.5.0, and passes on both without the trigger.
