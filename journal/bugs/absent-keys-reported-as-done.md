# `erase` and `unban` counted absent keys as done

**Found by** an independent model-run test.

**Symptom.** `erase account:7 email:Ann@example.com` printed "removed and blocked 2 nodes" while the stored key had a small letter, and `unban
acount:8` printed "unbanned 1 node".

**Cause.** Both printed the number of their arguments.

**Fix.** `erase` and `remove nodes` read their nodes at the version before the removal, and name the absent ones. `unban` reads the states after the
version that it is based on, and counts only the lifted bans. `ban` names the nodes that it creates. The exit codes stay 0, because the requested
state holds, and an interrupted `erase --now` must be repeatable.

**Cost.** One or two reads for each command.

**Test.** `CommandReportsIT.countsAndNamesKeysThatMatchNothing`
