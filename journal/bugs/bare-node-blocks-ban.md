# A bare node in an old command's export kept out a later ban

- **Found by** a model that followed up [the same files' effect on a restore's end](bare-node-ends-restore.md).
- **Symptom.** The `export` of 0.3.0 and 0.4.0, run against a newer server, writes a bare node as an unban. After that file was
  imported, a newer export in which the node was banned left it unbanned, and listed it as skipped. No ban was ever lifted, because an export's
  unban yields to every ban.
- **Cause.** The import sent the unban, and the cluster recorded it as a decision. The newer export has no such change in its history, so it
  took it for an analyst's.
- **Fix.** A node's first ban change is always a ban. If the exports of a run have only unbans for a node, the import creates the node and
  sends no unban. It costs nothing.
- **Test.** `RestoreRulesIT.takesNoBareNodeOfAnOlderFileForAnUnban`.
