# The Python client

**Problem.** A Python service had to write its own retries and failover, and could not tell a write that was refused from one that may be stored.

| Decision | Reason |
| --- | --- |
| One implementation on `grpc.aio`, which all blocking clients of a process run on one thread | Retries, hedges and deadlines are written once. A thread for each client failed: `grpc.aio` has one notification socket for each process, and the event loops that lose the race to read it log `BlockingIOError`. |
| Three streams, used in turn, and no routing by key | A Python service is many processes with a low rate each. A stream to every server would be thousands of connections, and any server can log a payment. Three leave a spare without a handshake. |
| The generated code is committed, from protoc 3.21 | An installation from a git URL then needs no compiler, and the code runs on protobuf 4.21 and later. A test compares its descriptor with the schema. |
| A failed search raises when it is read, and results have truth values | `if component.nearest_ban:` and `if client.read_connected(a, b):` would otherwise be wrong without any error. |

**What failed.** The first version gave gRPC an asynchronous generator of requests. gRPC left the task that consumes it pending after the stream had ended, and `close()` waited for it forever. The client now
writes from a task that it cancels itself.

**Speed.** These are single runs against three local servers, on a machine with a load average of 28. A payment of two new edges and a check took 3.5 ms at p50 from the blocking client, against 2.5 ms for one edge
through `http.client`. One process with 64 tasks made 3,600 calls a second. grpcio 1.51 and 1.78 gave similar figures.
