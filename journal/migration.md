# One migration with every server

## Problem

Release 0.3.0 continued from copied disks without a trace, and so did an upgrade to 0.4.0. A directory from such an abandoned run has the cluster's
terms and versions with other content. Release 0.5.0 compared a checksum of the delta history with a majority at every start. Two wrong answers remained,
and both were shown on real processes:

- Beside a lagging replica and a dead one, the abandoned directory and the lagging replica were a majority. An acknowledged ban was missing.
- A directory without its history files had nothing to compare. It served its own edges.

No rule among a majority can fix the first, because the disks equal those of an intact cluster with one dead server.

## Options

| Option | Result |
| --- | --- |
| Keep the comparison, and wait for all three replicas at each start | One dead server would stop its shards after any restart. Rejected. |
| Compare once, with every server, and record that in a stamp | Chosen. It deletes 475 lines and their hooks in the read path, the delta stream, elections and the recovery check. |
| Read the files offline, before the server starts | Rejected. It needs a second replay of the log into the stores, which would have to follow every change of them, and it loads everything twice. |
| Start the replicas, and drop their messages | Chosen. A partition at a start is a state that the simulation already covers, and nothing is loaded twice. |
| Check the stamp in the TCP handshake | Rejected. The migration's own messages must cross, frames can pass through a third server, and the simulation has no handshake. The stamp is in each frame instead: 8 bytes, and none for the founding stamp. |
| Store the stamp in a checksummed file | Rejected. One damaged byte would turn a current directory into an old one, which the cluster refuses for good. A name has no content to damage. |
| Let every server poll every other | Rejected: a million connections at 1,000 servers. One coordinator needs no consensus, because it can commit only after every other server has given up its own attempt. |
| Run the audit before the cluster serves | Rejected. It needs a serving cluster, and took 3 minutes for 15 billion edges. The one case that only it would find, a foreign history in a single shard, gets a local check of every edge instead. |

## What failed

- An emptied server declared itself diverged. It heard the cluster's stamp before its empty labels had loaded, when it could not yet tell that it had no data.
- An abandoned directory with one lost edge and no history passed, because its log ended before the others' checkpoints and the edge had no complete version yet.
  It could then have continued from archived entries. The archives are now deleted, so it takes a checkpoint.
- The first plan compared the stores of bans at a common version. They keep only each key's last request, so they are compared only at equal positions.

## Checks

- Five servers of each of the three releases were killed during imports, with one replica behind and a server being added. With 6 to 8 million edges, `cluster start` of 0.6.0
  took 14 to 16 s on a heavily loaded machine, and every audit agreed. Larger graphs were not measured.
- As an experiment, 150 seeds of the simulation had their stamps deleted right after their faults. None found a difference between intact replicas. Two stopped at a damaged
  checkpoint, as they should. In two others the experiment itself had left a removed server running with its stamp.

## Cost

The check at every start is gone. If all disks of a 0.6.0 cluster are rolled back together with their markers, and a directory from before the rollback
then returns with the same terms, nothing detects it (`AbandonedUpgradeTest.servesNothingFromAbandonedDirectoryWithSameTerms`). Disks that are restored as the
manual says, without their markers, begin a recovery and are still told apart.
