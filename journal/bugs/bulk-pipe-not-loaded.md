# A load took another pipe for the input of an earlier run

- **Found by** an independent model-run test of `import`.
- **Symptom.** Corrected rows from a pipe, under the same `--load-name`, were reported as imported and not stored. Reading the code
  showed the converse: after an interrupted run, the corrected run also loaded the first run's wrong edges.
- **Cause.** A pipe was identified by its first 256 bytes, and a finished part by its edge count.
- **Fix.** A finished part has a digest of its edges, bans and nodes, which the server compares. An unfinished part from a pipe can be
  resumed only with its checkpoint, which records the digest of each group of edges before they are sent. Without one, a load of one
  part is cancelled and started again, and a part of several is refused.
- **Cost.** One hash for each edge. With a pipe and a checkpoint, one synced write for each 16,384 edges. The checkpoint has format 2.
- **Test.** `BulkImportClusterTest.neverTakesAnotherPipeForTheInputOfAnEarlierRun`.
