# `verify` could stall its export beyond the timeout

**Found by** a model-run review of the suspicion that `verify` timed out above 537 million keys.

**That suspicion** is otherwise refuted. That failure was an overflow of 32-bit indexes, which release 0.4.0 fixed. The timeout of 60 s bounds
each stall and each read, not the run. The run that "was stopped after 100 s" was ended from outside.

**Cause.** The table of keys grew by one rehash of all keys, during which the export was not read, and a server closes an export after 60 s
without progress. At 45 million keys that took 13 s of CPU on a busy host, and it grows with the keys. No graph of that size was run.

**Fix.** The keys are in 4,096 tables that grow separately, and a slot holds enough of the hash to move without its key.

**Cost.** None.

**Test.** `StringTableTest`
