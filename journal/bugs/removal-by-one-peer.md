# One peer's word removed a server, or admitted one

**Found by** a model-run review of the journal and the code.

**How it showed.** In simulation, a server that knew of a removal which a disk restore had undone made that server delete its replicas.

**Cause.** A `REMOVED` verdict in any handshake stopped the server for good. An unknown id that claimed a higher epoch was a full peer.

**Fix.** A verdict only carries a frame, which passes the lineage check like any other. A server is removed by its own placement,
once its groups have released its replicas. An id that the placement lacks can deliver only a lineage and a placement.

**Cost.** A removed server says so only after it has reached a current replica of each of its groups. Placements are not signed, so a
process with a valid certificate that forges one is still believed.

**Tests.** `AbandonedHistoryTest.ignoresRemovalThatRestoreUndid`, `PeerAdmissionTest.keepsServingAfterVerdictOfOnePeer`, `LineageGateTest`.
