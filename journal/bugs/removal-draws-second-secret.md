# A removal could draw a second secret for its blocks

**Found by** an independent model-run review.

**Symptom.** A coordinator that had not yet fetched the blocks, as after a restart, took the list for empty and drew a new secret. Each secret costs a hash of every new key, and after eight a removal with a block could fail.

**Cause.** It used its server's copy without confirming it.

**Fix.** It reads the blocks of a fresh version first.

**Cost.** One more round trip for a removal that blocks.

**Test.** `BlockTest.removalUsesTheSecretOfBlocksThatItsCoordinatorHasMissed`
