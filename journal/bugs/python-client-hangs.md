# The Python client hung on a generator, a long timeout or a fork

**Found by** an independent model-run test.

**Symptom.** A generator argument that called a client stopped every client of the process. A timeout above 50 days disabled a client. After a parent
had used any client, a forked worker's new one failed, hung or crashed.

**Cause.** Arguments were iterated on the shared I/O thread. The timeout overflowed its field, which ended the stream's sender in silence. gRPC's
state belongs to the whole process, and does not survive a fork.

**Fix.** Collections are listed on the calling thread, and a blocking call from the I/O thread raises. An attempt lasts at most 60 s. In a process
whose parent has used a `Client`, every one raises a `RuntimeError` that names the fork, because the client cannot reset gRPC.

**Cost.** Binding the arguments takes a few microseconds for each blocking call.

**Test.** `test_generator_argument_runs_on_the_calling_thread`, `test_long_timeout_is_limited_for_each_attempt`,
`test_new_client_after_a_fork_names_the_fork`
