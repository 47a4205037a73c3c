# The leads of 0.5.0

Independent model-run tests of 0.5.0 left these suspicions, mostly from reading the code.

## Settled

| Lead | Result |
| --- | --- |
| All checks of a component of 58,000 nodes failed while the shard with its summary was down | As designed: below 65,536 nodes only the home shard has the summary. A lower threshold would move the same edge to another size, and add to every version's broadcast. |
| The same for the giant | Reproduced in the simulation, on a gateway that had missed a version. That clears its cache, only a change of the giant refilled it, and that gateway's own writes needed the summary. The root now repeats the ten largest heavy summaries in every 128th version (`GiantAvailabilityTest`). |
| Twelve servers are founded as four disjoint triples | Kept. Only 12 of the 66 pairs of servers then stop a shard, and 4 of the 220 triples lose one, which is the minimum. The shards of a triple also share frames. The price is that two peers take all of a failed server's shard work and feed its rebuild. Every server derives the founding placement, so a change would need a new format. |
| The operating system's error texts are not in English | Fixed. The texts come from `strerror` (`FileErrorsTest`). |
| Heavy batch reads beside an import refuse the checks of its required version | Reproduced in the simulation. Those checks now have a limit of their own (`LimitsTest`). |
| A server that had missed a tenth of the edges rewrote nearly all its data once it was ready | Reproduced with 22 million edges. It wrote 829 MB to catch up, where a peer had written 935 MB for the same edges. About 15 s later it merged two of its three edge stores fully, 224 MB in 9 s. The cause is the merge policy: a tenth of new edges exceeds the redundancy that an idle store tolerates, and without writes nothing paces a merge. |
| An unban is in flight at a second upgrade, after a return to 0.4.0 | Obsolete. An export no longer unbans or defers to an unban. |

## Leads on damaged and full disks, and on addresses

| Lead | Result |
| --- | --- |
| A spill file of the root is deleted under a running server | Reproduced, and fixed. The next checkpoint lacked the file, and with that on every server the cluster stayed down after a restart. The replica now discards such a checkpoint and restores its last one, which still has the file (`DamageTest.keepsLastCheckpointsOfRootAfterItsSpillFilesAreDeleted`). |
| An address of a host name drops packets for over 30 s | Confirmed in the code, and fixed. The address now stays last until a connection for which no call waits has reached it (`DialerTest`). Keeping every failed address last for good was rejected: after a rolling restart all clients would choose the same one. |
| The disk fills during the corrected copy of a root's checkpoint | The repair waits, as every write does, and the damaged checkpoint stays. With space, it completes after a restart (`DamageTest.correctsCheckpointsOfRootOnceDisksHaveSpace`). The simulated disk cannot resume a waiting write, so the same without a restart is untested. |
| Damage in the log's current segment while no spare can be created | Not reproduced: no file grew in 60 s (`DamageTest.rewritesNoEntriesIntoDamagedSegmentWhileDiskIsFull`). The log is verified on the worker that fills the spare, so no further damage is found while that waits. |
| Two replicas lose the same edges, and the intact third lags beyond the archive | Reproduced in three of five variants, and open. The shard refuses requests and keeps its files. The other two variants recovered and passed the audit. A repair from an older checkpoint needs a proof that the lost block has no later edge, and a way to move the result to the later index. |

## Open

One outage was seen once, and is unexplained. Each of three replicas had 16 or 512 damaged bytes in one run file, and all were killed during the repair. No peer answered the
repairs, and the shard stayed down, also with e837ca8. The run had bulk loads, so it may be [a known limit](bugs/damage-on-every-replica.md). Two other runs with that fault recovered.
