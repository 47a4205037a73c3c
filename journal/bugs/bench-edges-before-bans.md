# `bench --bulk` wrote its bans after its edges

- **Found by** a model's review of the commands, and then reproduced.
- **Symptom.** The load was visible without its bans until the command had written them, and for good if it was killed.
- **Cause.** It did not use the `pendingBans` of [the fix for `import`](load-edges-before-bans.md).
- **Fix.** It does. A rerun bases the bans on its part's finish version.
- **Cost.** The preload's duration now includes the bans, and the switch links the banned nodes. Earlier figures include neither.
- **Test.** `BulkPreloadIT`.
