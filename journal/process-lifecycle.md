# Starting and stopping a server

These choices were made by reasoning. No alternative was built.

## No shutdown procedure

A server must survive `kill -9` at any instant. A graceful shutdown would be a second path that the fault tests do not
exercise, so there is none, and `cluster stop` sends SIGKILL. That also ends a paused process. The cost is that a planned
restart of a leader causes an election instead of a handover.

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
