# What the benchmark drives, and where its code lives

## Problem

`bench` had its own HTTP driver, so no figure included the client that users call. No profile joined two existing components
in more than a few percent of its edges, although that is the most expensive kind of edge. The comparison with other stores
was not in the repository. A server's class path had the generator, and the importer's parsers.

## The client as a protocol

| Option | Outcome |
| --- | --- |
| Replace the HTTP driver | Rejected: HTTP has targets of its own, and servers of earlier releases must be measured under the same generator |
| Check answers on the client's I/O threads | Rejected: the recorder and the checker have one owner thread, and checking would delay other responses |
| Take the time on the I/O thread, and hand the answer to the event loop | Chosen. A late acknowledgement in the ledger only loosens a bound. |

Requests are protocol-neutral `Operation` values, so the schedule and the checks exist once. The same injected defects are
tested through both protocols.

## Chains

Each edge that joins two existing components consumes one, and creating a component takes an edge. A stationary stream
therefore has at most 50% joins, and the cyclic table of the other profiles cannot produce 60%. `ChainSchedule` creates a
reserve of pairs first and draws it down. `bench` refuses to measure before the reserve is loaded, because the run would
then have no join at all and look like the easy case.

## Repeats and sources

The first guess was that repeats came from recent payments and that each payment had one source. A count over 220,000
payments showed repeats from every tenth of the history, and several sources in 33% of the default profile's payments (27% in
`mostly-repeats`, 25% in `checkout`). Tests now hold both. The weak point was the suite's preload of 2 million edges, about
270,000 nodes; it is now ten times that.

## Peers

The earlier harness used a blocking thread for each request in flight and a list of rates chosen by hand. The load step is now
asynchronous, with a pool of blocking connections for the drivers that need one, and the search is automatic. It descends from
the closed loop's rate: in the earlier runs Valkey failed at 40,000 and 50,000 edges/s and passed at 60,000, so a bisection
would understate a peer. A larger graph for the faster system was rejected, because the graph must be the same; the graph is
loaded again instead.

## Class paths

There are three executable jars: `stitchgraph-server.jar`, `stitchgraph.jar` and `stitchgraph-tools.jar`. The launcher picks
one by the command's name. The peers' drivers are in a module that the release archive does not include.
