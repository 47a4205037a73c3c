# The server side of the streaming protocol

## Problem

A payment over HTTP/1.1 costs the server one read and one write system call and holds one connection, and the client
cannot learn where a call is fastest. The stream had to add neither a port nor a second copy of the API's rules.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The gRPC implementation | Netty's HTTP/2 codec with a frame listener, on the HTTP threads | The grpc-java server owns its listener, so it needs a second port or an internal API, and it parses a message before admission sees it. Not built. |
| Clients that offer `h2` for the HTTP API | ALPN prefers `http/1.1`, so only a client that offers nothing else gets HTTP/2. The first bytes then select the handlers, with and without TLS. | Serving the whole API over HTTP/2 needs a second response writer with its own flow control and stall rules. Not built. |
| Decoding | `ProtobufRequest` reads the fields with `CodedInputStream` | An empty edge takes 2 bytes, so the generated parser would build 8 million edges from one 16 MiB message before the limit of 10,000 applies. It also copies each key twice. Responses do use the generated classes. |
| Unknown fields | Refused, as in JSON | Protobuf's convention would silently ignore a condition such as `based_on_version` that a newer client sends. |
| A client that does not read | The stream starts no call and returns no window at 256 KiB of unsent responses or 4,096 open calls | A refusal is a response too, so refusing does not bound the memory. |
| Completions | One task for each batch from the protocol loop, then one flush | HTTP's `CompletionQueue` runs slices of 8, because each response there costs a system call. On a stream each slice would cause a flush. Not measured alone. |

Both protocols run a call through `ApiCall` and `GraphCalls`. The first version of that class deducted the upload from a
write's timeout, so a body that took 5 s to arrive had 1 ms left. `GraphCallsTest` now covers it.

## Measurements

`HttpBenchmark` with the scenarios `edges-4` and `stream-4` in alternation: a write of four edges with a check, over a
service that does no work. The figures are the CPU time of the server's threads for each call, as the range of the 1 s
samples. The host was busy (32 cores, load average 33 to 39).

| Calls in flight | HTTP/1.1 | Stream | Allocation, HTTP / stream |
| --- | --- | --- | --- |
| 32 | 20 to 28 µs | 4.9 to 8.5 µs | 3.2 / 2.4 kB |
| 1 | 21 to 78 µs | 61 to 119 µs | 3.4 / 3.4 kB |

The gain comes from calls that share a packet. A lone call measured dearer than over HTTP, and that is not explained.
`strace` showed about one `recvfrom` and one `writev` for it, as for HTTP, and the Java profile was flat. The two rows
also have different clients: a blocking socket for HTTP, and grpc-java with its thread handoffs for the stream, so the
server slept longer between calls. A client with few calls for each server gains from routing, not from the framing.

## Step timings

A gateway sees one wait for both commits, because the root answers it directly. Splitting that wait for each request
would add fields to every report and response. So the slow-request line has `commitMillis`, and the histograms of
`sync`, `shard_commit` and `root_commit`, taken where they happen, show which server was slow. A step costs one clock
read and two atomic additions.
