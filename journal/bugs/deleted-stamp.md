# A server without the empty directory `stamp-...` never rejoined

- **Found by** an independent model-run test.
- **Symptom.** After `find -empty -delete`, or a copy without empty directories, the server waited for a migration, and had to be emptied.
- **Cause.** That directory was the only record of the stamp.
- **Fix.** The file `saved-stamp` has a copy, and a start restores either from the other. Release 0.6.0 ignores the file.
- **Test.** `MigrationTest.rejoinsAfterLosingItsEmptyDirectories`.
