# One shard's file with a bare node ended a restore

**Found by** an independent model-run test of the fixes of restores.

**Symptom.** The `export --shard` of 0.3.0, run against a newer cluster, wrote a file that ended a restore by itself, and
checks approved banned accounts.

**Cause.** That command writes a bare node as an unban after the shard's edges, and any ban line after an edge counted as
proof of a second shard.

**Fix.** Only a ban counts. A shard's first ban change is always one, so no proof is lost.

**Test.** `RestoreRulesIT.takesNoUnbanAfterAnEdgeForASecondShard`
