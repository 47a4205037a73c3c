# A removed node still read as banned to the importer

**Found by** an independent model-run test.

**Symptom.** After the removal of a banned node, `/v1/restore/read-bans` listed it as banned. A resumed import therefore reported a ban that the cluster had skipped, a merge dropped the ban's reason, and `unban` counted the node.

**Cause.** That read merged the stored requests with the labels' changes, but not with the removals, as the leader's queue does.

**Fix.** It counts the removal of a banned node as an unban too.

**Cost.** None.

**Test.** `BanRulesIT.readsTheRemovalOfABannedNodeAsAnUnban`
