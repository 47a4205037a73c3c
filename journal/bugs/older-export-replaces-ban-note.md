# An older export or a salvage replaced a ban's reason and time

- **Found by** an independent model-run test.
- **Symptom.** With two exports in one run, a ban got the reason, reference and time of the later argument, even if that was older. A salvage had no
  times, so its bans were dated at the restore.
- **Cause.** `BanSet` merged the files by position, and only an ordinary export asked the root for times.
- **Fix.** The ban with the highest version wins, and among equal ones that with a time. A salvage has the times that the root can give.
- **Cost.** A call to the root for each chunk of a salvage with bans.
- **Tests.** `BanSetTest.takesNoteOfNewestExportedBanInAnyOrder`, `SalvageTest.hasTheTimesOfBansWhileTheRootServes`.
