# An import exited with 0 after a retention had made it skip its unbans

**Found by** an independent model-run test.

**Symptom.** A retention passed the version on which an import was based. Every unban of a banned node was then skipped for "the opposite ban decision", with exit code 0.

**Cause.** Without that version, the import yields to every opposite decision, however old. It reported those rows like ones that a newer decision has overridden.

**Fix.** It exits with 1, and names the cause.

**Cost.** None.

**Test.** `BanRulesIT.importFailsIfARetentionMakesItSkipAnUnban`
