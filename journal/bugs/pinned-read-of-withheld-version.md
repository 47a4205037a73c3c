# A pinned read could return a withheld version

**Found by** a model-run review of the journal and the code. It was not seen on running servers.

**Cause.** After a forced verification, the root's last versions are withheld, because the lost majority may have given them other
contents. A ledger from before the gap covers their numbers, so a gateway with such a ledger served them.

**Fix.** `LedgerGate` also checks the gaps of the server's lineage. A gateway gets no frame from a replica after the gap before it has that lineage.

**Cost.** None.

**Test.** `LedgerGateTest`.
