# The advised export of a forced shard omits the survivor's last writes

**Found by** an independent model-run test of forced verification. **Open.**

**Symptom.** The only survivor of a shard had stored a write of 300 edges. The message advised an export at an earlier version, which had none of them.

**Cause.** The next outcome, which the log lacks, may have the version of its last one. So `ShardLog` vouches only for the version before
that, and for none after it has restored a checkpoint.

**Not yet attempted.** The root could name the version of the missing outcome, but only until it has dropped it. A general fix stores the
bound in the checkpoint, and lets an export return the stored edges of an incomplete version.

**Test.** `ForcedVerificationTest.advisesVersionWithEveryEdgeOfSurvivor` is expected to fail.
