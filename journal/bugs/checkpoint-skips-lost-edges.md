# A restore's checkpoint skipped edges that the cluster had lost

**Found by** an independent model-run test of imports.

**Symptom.** The disks went back to a copy from the middle of a restore. The rerun skipped the edges of its checkpoint, ended
the restore and exited with 0, with 210,792 of 300,000 edges stored.

**Cause.** A restore refuses the reads that sample the skipped edges, so only the restore's id was compared, which the copy
has too.

**Fix.** The checkpoint (format 3) records a version that contains its edges, and every rerun checks that the cluster still
has it. The number of a lost version is never used again.

**Test.** `RestoreClusterIT`, in its case of a resumed restore
