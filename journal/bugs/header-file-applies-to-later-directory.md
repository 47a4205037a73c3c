# One directory's header file was applied to the next directory

**Found by** a model-run review of the journal, and repeated on a server.

**Symptom.** `import payments logins` read the logins with the columns of the payments, and joined all accounts through an
edge type.

**Cause.** The last header file stayed in force for the rest of the run.

**Fix.** `HeaderFile` limits it to its directory. One that is an argument also describes files elsewhere, until it has
described one beside it. Two different header files in one directory are refused, as both sort before all data files.

**Test.** `InputOrderTest`
