# An increment of a lost history was reported as stored

- **Found by** a model-run review, and confirmed on real servers.
- **Symptom.** The source's disks were restored to before an increment. A copy of a later version answered that increment with "already had", although it lacked its ban.
- **Cause.** Every lower version counted as an ancestor of the copy's.
- **Fix.** Consecutive increments that reach the copy's version are proved to be its ancestors. For any others, `import` says that they are not verified, and how to verify them.
- **Why it does not refuse.** A copy that lacks an old increment's ban is also the right result of a later unban, of which it need keep no trace. It equals its version of the source in both cases, and a repeated import of old files must succeed.
- **Cost.** None.
- **Test.** `IncrementIT.saysWhetherItHasVerifiedAPassedIncrement`
