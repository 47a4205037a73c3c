# An import's edges were served before its bans

- **Found by** a model's search for the mistake of [the bulk load](load-edges-before-bans.md) in other places.
- **Symptom.** `import edges.csv bans.csv` let checks approve the cards of banned accounts until its end, and for good if it stopped.
- **Cause.** All bans were written at the end, because a node's last row wins.
- **Fix.** Before its first edge, the import reads the bans of all regular files, and writes those that no later row lifts. A pipe's
  bans are written as they arrive, and the edges behind them wait (`BanBarrier`). Unbans still come last. A restore is unchanged,
  because it refuses checks.
- **Limit.** A pipe is read once. Its bans cannot precede its earlier edges, and those of a piped export are known only at its end.
  `--bulk` has neither limit.
- **Cost.** Files of JSON Lines are parsed once more, and archives are unpacked once more. A pipe's ban that a later row lifts is in
  effect until the import ends.
- **Test.** `BanOrderClusterTest`.
