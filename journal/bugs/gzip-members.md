# A gzip body with many members stopped the server

**Found by** an independent model-run test of requests.

**Symptom.** One 2 MB body of 100,000 empty members, sent with the read token, ended the process with a `StackOverflowError`.

**Cause.** The JDK's `GZIPInputStream` calls itself once for each member without output, and `ApiCall` let every `Error` but
`OutOfMemoryError` reach the handler that halts the process.

**Fix.** Commons Compress reads exactly one member, and any byte after it is a 400. A `VirtualMachineError` in a request's
own steps fails only that request. A body with a leading empty member, which the manual never allowed, is now refused too.

**Test.** `HttpConventionsTest.readsGzipBodiesWithinTheSizeLimit`
