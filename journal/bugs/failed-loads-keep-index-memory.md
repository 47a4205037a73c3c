# Failed loads kept index memory

- **Found by** an independent model-run test of bulk loads.
- **Symptom.** After loads that failed as too large, an empty graph used up to half of the index memory, also after a restart.
- **Cause.** A load reserved its labels before it checked the memory, and a reservation allocated all but the largest pages of two
  arrays. A dropped stage also kept the hash tables that its nodes had added.
- **Fix.** The check comes first. Reserved pages of every size are allocated at their first write, and released when a drop leaves only
  zeros. The drop merges the hash tables again, in the reverse order of their splits.
- **Also.** The upload's estimate must assume that all existing nodes are in the load, and only servers with a worker checked the
  exact count. The root's leader now checks it for every server, with the memory of the new labels.
- **Cost.** One more call to the root for each attempt. Label snapshots have image format 2, and format 1 is still read. After a load
  is cancelled while it stages, later labels begin a new page of each array, so up to 1.25 MiB of a replica's earlier pages stay unused.
- **Tests.** `StagingPropertyTest.reusesTheMemoryOfDroppedStages` and `allocatesNothingForAReservation`, `HashIndexTest`,
  `BulkLoadTest.failsBeforeItsReservationIfAnyServerLacksMemory`.
