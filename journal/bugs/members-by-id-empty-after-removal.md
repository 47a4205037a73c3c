# A listing by component id was empty after a large removal

**Found by** two independent model-run tests, of large removals and of the change feed.

**Symptom.** After a removal had taken over 4,096 members for each shard out of a component that kept its id, `/v1/members?componentId=` listed nobody. A consumer of the feed then rechecked nobody.

**Cause.** A scan of a member list ends after 4,096 former members, with a position. `MemberFinder` took the empty slice for the end of the shard.

**Fix.** It follows the position. Every other reader of a slice or a page was checked: the server's listings, exports, audits and removals, both clients, the commands, the example and the console
end only at a missing cursor. `BareNodeScan` takes a short slice for "may be alone", and then asks the edge store.

**Cost.** One more scan for each 4,096 former members before the first present one.

**Test.** `SplitTest.listsMembersByIdBehindThousandsOfFormerMembers`
