# A repeated read of the change feed outlasted its call

**Found by** an independent model-run test.

**Symptom.** When a server stopped 10 s into a wait of 30 s, the Java and Python clients failed at their deadlines. Java's deadline also overflowed
with the longest timeout.

**Cause.** A later attempt had the whole wait again.

**Fix.** Only the first attempt waits. A later one returns what there is, and the consumer's loop then waits anew.

**Cost.** An empty page can come early after a failure.

**Test.** `ChangeWaitTest`, `test_repeats_a_failed_read_of_changes_without_its_wait`
