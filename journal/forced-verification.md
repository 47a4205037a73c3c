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

**Knowing that an audit is due** needs no new durable state. A forced replica raises its term by 65,536, so an audit is due
while the term is that far above the last applied entry's. A leader that fails appends nothing, and no checkpoint is taken
across the jump, so the verdict survives restarts and elections. [root-witness.md](root-witness.md) extends this to power losses.

- `ShardAudit` requires each outcome up to the root's cut to end at an entry of its log.
- `RootAudit` requires that no server has seen a later version, that each shard's logged cut is one of the root's, and that
  each replica's last delta block is the root's block of that version.

**A wrong first design.** The root's audit named its own last version for the export. But the survivor can be a deposed
leader whose last entry the lost majority had replaced. The test for that case showed a version 2 with two contents, one of
which lagging shards could still fetch. Until the audit passes, root replicas now withhold as many versions as can be in
flight.

## A gap in the version numbers

With three real servers, a survivor that had been down for ten writes passed both audits, because every group lagged by
the same writes. Versions 61 and 62 were then used again, so one version had two answers. Release 0.2.0 only warned of it.

Now the root's first entry after a passed audit is `SkipVersions`. The version jumps, and gateways refuse pinned reads inside
the gap: answering them with the graph before the gap would be a second answer too. In the same experiment the version went
from 150 to 47,173,748,146,309, and reads at 151 and 160 got a 400.

| Question | Options | Choice |
| --- | --- | --- |
| How far to jump | A fixed distance collides if the lost history had a gap of its own, for example when one backup is forced twice. The wall clock would put safety on a clock. | The next multiple of 2^45 plus a random offset below 2^44. Two histories of a billion versions each after the same gap overlap with a probability of about 1 in 9,000. Without a lost gap they cannot. |
| How gateways learn the gaps | The placement's epoch can go back with the root, and its format would change. A delta for each shard would change the history's format. | A version's top 8 bits count the gaps before it. A gateway that knows fewer asks the root's leader, once. A cluster that was never forced sends no new message. |
| Where the gap begins | The survivor's last version may come from an entry that the lost majority had replaced. Withholding all 16 that can be in flight would make a complete survivor lose versions. | After the newest version that a surviving server has seen, and at most 16 before the survivor's last |

The console's search for the previous change probes arbitrary versions, and failed inside the gap. It now reads the gap's
ends from the refusal.

## Limits

Component ids that were first assigned in lost versions are assigned again, at other versions. After 255 gaps the root
stays read-only. A gateway that restarts, and hears of one of the at most 16 withheld versions from a lagging replica before it
hears from the root, can serve a pinned read of it.

The root's audit gives up on a server after 3 s of silence, because forcing declares the missing servers lost.
It compares only each replica's last block.

`ForcedVerificationTest` covers a complete survivor, a lagging shard with and without the root's outcomes, a lagging root,
a replaced entry, two gaps in a row with restarts, and a lost gap.
