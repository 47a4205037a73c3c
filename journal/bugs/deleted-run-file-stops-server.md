# A deleted run file, or a delete on a full disk, stopped a server

- **Found by** model-run tests of damaged and full disks, once each.
- **Cause.** The next checkpoint could not link a run or label file that had been deleted from `scratch/`. And `unlink` and `truncate`,
  which need space on a copy-on-write file system, were the only changes that did not wait for it.
- **Fix.** A missing file is damage: the checkpoint is discarded and the state is rebuilt from a peer. `unlink` and `truncate` use the
  reserve, or wait, like other calls.
- **Tests.** `DamageTest.repairsRunFilesThatAreDeletedWhileRunning` and `repairsNewLabelFile`. No test makes `unlink` fail.
  In one run with real processes, a server survived `ENOSPC` on a quarter of its `unlink` calls, random read errors and deleted runs.
