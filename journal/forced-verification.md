# What a group may do after a forced verification

**Problem.** Forcing lets a copy lead that may lack committed entries, while the other groups keep the effects of those
entries. In 0.1.0 a lagging shard's leader stopped at `checkEndOf` or refused writes as "no reachable majority". Reading
the code showed two silent cases too. A lagging shard's new reports can reach the root's cut by coincidence, and the root
then acknowledges edges that are never stored. A lagging root reuses version numbers, whose deltas the shards skip.

| Option | Verdict |
| --- | --- |
| Make every forced cluster read-only | Safe, but a complete survivor, the common case, would need an export and an import |
| Refuse the command if the copy lags | The command runs on empty servers, and the version of a log's uncommitted tail is unknown before an election |
| Detect contradictions at any time, in the write path | A deposed leader sees the same contradictions, and the root's first reused version can come before the first report of one |
| The first leader after a forced verification audits its log before it writes | Chosen. The write path is unchanged. |

**Knowing that an audit is due** needs no new durable state. A forced replica moves to the next multiple of 65,536 as its
term, so an audit is due while the term and the last applied entry are on different sides of such a multiple. A leader that
fails appends nothing, and no checkpoint is taken across the boundary, so the verdict survives restarts and elections.

- `ShardAudit` requires each outcome up to the root's cut to end at an entry of its log.
- `RootAudit` requires that no server has seen a later version, that each shard's logged cut is one of the root's, and that
  each replica's last delta block is the root's block of that version.

**A wrong first design.** The root's audit named its own last version for the export. But the survivor can be a deposed
leader whose last entry the lost majority had replaced. The test for that case showed a version 2 with two contents, one of
which lagging shards could still fetch. Until the audit passes, root replicas now withhold as many versions as can be in
flight.

**Limits.** With three real servers, a survivor that had been down for ten writes passed both audits, because every group
lagged by the same writes. Versions 61 and 62 were then used again. Only a gap in the version numbers could prevent that,
and the gateways would have to refuse pinned reads inside it. The command and the manual warn of it instead.

The root's audit gives up on a server after 3 s of silence, because forcing declares the missing servers lost.
It compares only each replica's last block. A shard's export version is known only from the outcomes that it has applied
since its last restore, so it can be lower than necessary.

`ForcedVerificationTest` covers a complete survivor, a lagging shard with and without the root's outcomes, a lagging root
and a replaced entry.
