# Rolling upgrades

## Problem

Up to 0.6.0 every upgrade stopped all checks. The handshake, each frame and each Raft message required an exact version, and every writer used the newest format of its file.

## Options

| Option | Result |
| --- | --- |
| Negotiate a version for each connection | Rejected. Frames pass through third servers, and log entries and checkpoints are copied, so a format outlives the connection that it was chosen for. |
| Raise the version by itself once every server has the new release | Rejected. It ends the chance of a rollback at the moment when the operator first sees the new release everywhere. |
| Only commit the version in the root | Rejected. A server that was rolled back a moment earlier, or later, would meet formats that it cannot read, and could take them for damage. |
| Raise a lower bound on every server, and then commit the version | Chosen. |
| Freeze the placement meanwhile | Not needed. A server that is added with the earlier release fails the handshake, or stops when it hears of the version. A freeze would need its own recovery after a crash. |
| Keep the lower bound in the `identity` file | Rejected. A damaged identity file is rewritten from the configuration, which would lower the bound. The bound is the name of an empty directory, like the stamp. |
| Send the version with the root's metadata | Rejected. Servers order that by the graph's version, so a finalization would have to make one. The overview needs no order, because the version only rises. |

## The test's next version

A switch in the product that pretends to be a newer release would ship, and would run one binary against itself. The test instead applies a patch to a copy of the sources and builds it.
The patch logs the first read of each of its three formats, and the test requires those lines, so it cannot pass without having used them.
