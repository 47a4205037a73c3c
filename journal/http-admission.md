# Ordering and admission in the HTTP layer

These choices follow from the requirements and were not timed against their alternatives. `OverloadTest` and
`HttpFramingTest` cover them.

## One request at a time on a connection

Running pipelined requests concurrently would let an unban overtake the ban before it. It would also hold a finished stale
read behind a slow response, past its `maxLagMillis`. So the decoder pauses after each request. Queuing decoded requests
was rejected: one 64 KiB read can hold thousands of them. Paused input stays as bytes, and reading stops only if such input
exists, so a client that does not pipeline causes no `epoll_ctl`.

## Two memory budgets, charged on arrival

With one budget, bulk writes at saturation would cause checks to be refused, so requests of up to 64 KiB have their own.
Reserving `Content-Length` with the head would let a few clients that send no body block every large write. The head is
only compared with the free budget, which gives the early 429, and bytes are charged as they arrive. The price is that an
admitted request can still get a 429 in the middle of its body.

A reservation ends when the response has been written or has failed, not when the client disconnects. Otherwise clients
that time out and retry would have unlimited listings running on the protocol loop.

## The lag of a stale read

The contract bounds the lag at the response, but the service computes it before the thread handoff and serialization,
which take about 6 ms for the largest page. The HTTP layer adds that time. If the sum exceeds `maxLagMillis`, it repeats
the read as a fresh one instead of returning an error. Time in the socket is not counted.

## Malformed UTF-8

Keys are compared byte for byte, so a decoder that replaces malformed bytes with U+FFFD, as Netty's query decoder does,
would merge different keys. Query strings are decoded to bytes and then strictly. In bodies, a decoder that throws would
fail ahead of the parser and could not name the field. It substitutes U+0000 instead, which JSON forbids everywhere, so
Jackson fails at the right field.
