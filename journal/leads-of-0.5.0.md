# Open leads of 0.5.0

Independent model-run tests of 0.5.0 left these suspicions from reading the code. None was seen on running servers.

| Lead | Possible effect |
| --- | --- |
| Two replicas lose the same edges, and the intact third lags beyond the archive | The shard stays down |
| A spill file of the root is deleted under a running server | The next checkpoint lacks it, which only a restore finds |
| The disk fills during the corrected copy of a root's checkpoint | The repair waits |
| Damage in the log's current segment while no spare can be created | Its entries are rewritten every second |
| The operating system's error texts are not in English | A lack of inodes or quota is not recognized as a full disk |
| Heavy batch reads beside an import | The checks of its required version get a 429, and it slows down |
| An address of a host name drops packets for over 30 s | A new connection waits 2 s for it again |
| An unban is in flight at a second upgrade, after a return to 0.4.0 | It gives way to a backup of the first upgrade |

One outage was seen once, and is unexplained. Each of three replicas had 16 or 512 damaged bytes in one run file, and all were killed during the repair. No peer answered the
repairs, and the shard stayed down, also with e837ca8. The run had bulk loads, so it may be [a known limit](bugs/damage-on-every-replica.md). Two other runs with that fault recovered.
