# `elections_total` decreased, and `data_directory_bytes` omitted the reserve

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The counter fell when replicas moved away, which Prometheus takes for a reset. The gauge lacked up to 32 MiB.

**Cause.** The counter was a sum over the running replicas, and the gauge measured only the protocol's directory.

**Fix.** The counts of stopped replicas and the size of the reserve are added.

**Test.** `VoterCountTest.keepsCountingElectionsOfReplicasThatHaveMoved`,
`LocalClusterIT.countsTheReserveInTheSizeOfTheDataDirectory`
