# Writes in flight used up the disk's reserve

- **Found by** an independent model-run test.
- **Symptom.** Another program filled the disks during large writes. The reserve went to 0 bytes, and after a restart the servers opened no port.
- **Cause.** A write that is admitted is logged by its shard, in a report and in two shipments. All of that continued after the gateways had begun to refuse, and the log could take the whole reserve.
- **Fix.** A leader admits an append, a shipment or a report of over 32 KiB only if its disk has room for it without the reserve's second half. And each process leaves a quarter of the reserve that it found to the next one.
  The first rule keeps a restarted server from filling its log again. The second covers what the first cannot see: other leaders' entries, and a sample of the free space that is too old.
- **What failed.** With those two rules, two of three runs still hung. To release old segments, the log copies a group's entries forward, also in the first batch of a start, and that took megabytes. It now copies only what the disk has room for, and otherwise asks for a checkpoint.
- **Cost.** Edges that are not shipped yet stay in their outbox until there is room, so an export of the last versions waits. No reserve of a fixed size could hold them. A payment pays one comparison.
- **Tests.** `DiskReserveTest.keepsPartOfTheReserveForAStart`, `LogStoreTest`, `CapacityTest.logsNoLargeWriteThatWasAdmittedBeforeTheDisksFilled`.
