# The states that 0.4.0 has restored count as users' decisions

- **Found by** a model-run review of the order of bans. **Open.**
- **Symptom.** Release 0.4.0 restored an export in which an account was unbanned. After the upgrade, a newer export that bans it was imported. The account
  stayed unbanned, and `import` listed it as skipped.
- **Cause.** `import` of 0.4.0 sends ordinary requests with `basedOnVersion` 0, and a shard stores only the key, the state and the version.
- **Why it stays.** Those bytes equal the ones of an analyst's request during the restore, which must stay. Treating the restore's versions as an export's would
  lift such bans without a report. A ban list of the skipped nodes applies the newer states.
- **Test.** `RestoreRulesIT.replacesStateThatEarlierReleaseHasRestored` is expected to fail.
