# Starting and stopping a server

Except for the drain, these choices were made by reasoning, and no alternative was built.

## A drain that writes nothing

A server must survive `kill -9` at any instant, and a shutdown that flushes or marks its files would be a second path that
the fault tests do not exercise. So at first there was none, and a planned restart cost as much as a crash
([fast-failover.md](fast-failover.md)). The drain keeps that property: it only moves work away, and the process then ends
as in a crash. The simulation ends it at a random point of the drain.

- **Keep-alive lasts until the port closes.** `Connection: close` from the signal on would make a client that ignores
  readiness pay a TLS handshake for each request for 3 s. After the port has closed, it pays one refused connection.
- **It ends after 400 ms without a request,** not after a fixed delay, which would be too long for the Java client and too
  short for a load balancer.
- **`cluster stop` of a whole local cluster still sends SIGKILL.** Nobody could take over, and SIGKILL also ends a paused process.

## Two probes

`ready` was documented as permission to restart the next server, but stayed 200 while a third server was down. Failing it
in that case would take every survivor out of its load balancer after one failure. The two questions differ, so
`/health/restartable` answers the second, and is asked of the server that is about to stop.

## Telling creation from a lost disk

An empty data directory means either a new cluster or a replaced disk, and only the first may bootstrap a Raft group. A
command-line flag would stay in the service definition for ever. The evidence is instead a file beside the configuration,
which the first start deletes durably before it exchanges a frame.

## A damaged identity file

Refusing to start would need an operator for one flipped bit. Rewriting the file from the configuration could adopt
another cluster's data. The state directory's name therefore repeats the cluster id and the server id, and the file is
rewritten only if that name matches.

## Finding a local server's process

A stored process id can be reused. A stored start time is derived from the boot time, which moves when the clock is set.
Each server instead has a tag on its command line, and the commands search the process table for it.

## Rebuilding under running servers

A JVM opens the jars of its class path lazily, so a build that replaces them breaks a server minutes later. The launcher
builds in a copy of the sources, and renames the result to a directory named by the sources' checksum. A checksum, unlike
timestamps, also survives copying the tree to a machine that cannot build.
