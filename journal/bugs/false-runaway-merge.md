# `RunawayMerge` fired ten minutes after a restart

- **Found by:** An independent model-run test of the operator's tools.
- **Symptom:** The alert fired on an unchanged graph after all servers had restarted.
- **Cause:** The size of the largest component is 0 until a server hears from the root, and the rule compared with that.
- **Fix:** The rule ignores an earlier size of 0.
- **Test:** `AlertRulesIT.takesNoUnknownSizeForStartOfRunawayMerge`
