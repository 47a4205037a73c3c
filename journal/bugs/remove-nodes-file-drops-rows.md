# `remove nodes --file` skipped the rows whose `banned` was false

**Found by** an independent model-run test.

**Symptom.** Of a list of three customers with a column `banned`, only the banned one was removed, with exit code 0 and no note.

**Cause.** The command read the file as a ban list, and took only its bans.

**Fix.** It refuses such a list and names `--banned-column ''`. Removing every row instead would have made a command of 0.6.0 remove more than before.
`remove` also reports skipped missing values, and `remove edges` the ban states that it ignores.

**Cost.** None.

**Test.** `CommandReportsIT.removalOfNodesRefusesListWithUnbannedRows`
