# An unban that was in flight in a disk copy beat the backup's later ban

- **Found by** an independent model-run test of restores and salvages.
- **Symptom.** All disks were copied during bans and unbans. The nodes then got the opposite states, and were exported. After both were restored, a few nodes
  kept the state of the request that had been in flight. `import` lists them as skipped.
- **Cause.** The shard's log has the request without an outcome. It gets one of the first versions after the gap, like a decision from after the recovery.
- **Fix.** The shard's leader logs each decision with the root's newest version that it knows (`loggedVersion`). The root sends none before its gap, so a request
  from after the recovery never has an earlier one. If the outcome follows a gap, `BanDecisionStore` keeps that version. An export replaces the decision if it
  precedes both the branch and the export's change of that node.
- **Other routes.** An independent model-run test of this fix found two. The states of `import --merge` were not dated, and now are. And the recovered cluster's
  export has the unban with its version after the gap, so it lifted the backup's ban in a third cluster. `import` now orders a node's first unban after a gap
  at the gap's beginning. A deliberate one is therefore skipped too if the lost history has unbanned and banned that node again.
- **Rejected.** Counting the first version after the gap as part of the common history silently replaced an operator's first unban after a recovery.
  On three servers, a request in flight also got the second version.
- **Cost.** Up to 8 bytes in each logged ban request. Shard entries have the formats 6 and 7, and a shard's checkpoint has format 5.
  A request that a server logged before it had heard the root would count as a later decision, and be listed. A simulated attempt got no such request into a log.
- **Tests.** `InFlightBanTest`, `BanRecordTest.replacesOnlyRequestThatWasLoggedBeforeBranchAndState` and `replacesMergedStateThatWasInFlightInDiskCopy`,
  `RestoreRulesIT.keepsBanThatMayFollowFirstUnbanOfOtherBranch`.
