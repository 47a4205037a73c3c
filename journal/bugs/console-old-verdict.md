# The console showed an old green verdict as current

**Found by** an independent model-run test.

**Symptom.** On a pinned link, after the ban of an undrawn node three hops away, **Later** replaced the notice of the old version with "No drawn node
got an edge, a ban or an unban".

**Cause.** Both messages used one element, and the steps came only from the drawn nodes.

**Fix.** The message has its own element. A step also compares the verdict at the next drawn change, at the latest version and around recent removals,
and bisects to the version at which it changes. The change feed would show every ban, but not which are near, and a busy cluster has too many to try.

**Cost.** A step takes a few more reads, and up to about 50 searches if it bisects. A verdict that comes and goes between two compared versions is no
step.

**Test.** `ConsoleBrowserTest.stepsToTheBanOfAnUndrawnNodeAndKeepsTheNoticeOfAPastVersion`
