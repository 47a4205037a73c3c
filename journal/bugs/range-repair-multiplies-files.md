# A repair of runs wrote a file for each lost block, and a copy for each lost run

- **Found by** an independent model-run test of the repairs of damage, in which one repair wrote 5,400 files. No answer was wrong.
- **Symptom.** With 870 KB zeroed on each of three servers, a checkpoint of 20 files grew to about 500, and to about 1,000 after a second such repair.
  In a unit test, the loss of three runs stored each of 6,100 edges three times.
- **Cause.** Each lost block or file was a range of its own, with its own request, file and run. A peer answers with the edges of all of its runs, so
  overlapping ranges were stored repeatedly.
- **Fix.** A store's ranges are merged, and their files form one run. A repair therefore adds at most one copy of the store's edges. The same damage now adds about 6 files.
- **Repeated repairs** leak no directory. Each copy links the intact files, and the previous checkpoint is deleted once the copy is adopted. Over three repairs
  in a row, a server's checkpoints of about 160 MiB were at most 179 MiB after each one, and 216 MiB in between.
- **Tests.** `RunRepairerTest.writesOneFileForEachPageOfAdjacentLostBlocks` and `storesOneCopyOfEdgesAfterLossOfEveryRun`.
