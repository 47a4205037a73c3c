# Blocks that are exact without a cost for other clusters

**Problem.** From a removal's version W on, no write may name a blocked node, also a write that began before W, or on a server that has
not heard of W. A block is only a keyed hash, and after a restore into a cluster with another seed nobody knows its shard.

| Option | Why not, or what it costs |
| --- | --- |
| The key's shard keeps the block, and lookups report it | A restored hash has no shard, so every label index would hold every block. It also changes deltas, snapshots and the lookup's response. |
| The blocks are part of the cluster's metadata | That copy is exact only because each change skips 4 million versions, and W must follow W - 1. It is also sent whole. |
| A gateway limits `resolvedVersion` to the last version whose blocks it knows | Exact, but a gateway whose stream lags would have more writes expire, in every cluster. |
| **The root expires a report that would create a blocked key** | Chosen |

A blocked node is absent, so any write that names it sends its key to the root. The root hashes the new keys of a report, and only while it has a
block. A gateway's copy can then be stale in one direction at no risk: the write expires, and its next attempt skips the edge. The other direction is
an unblock that the gateway has missed. So a write that would skip an edge first confirms a fresh version, which costs it one round trip. The remaining edges are
a new write, which keeps them atomic and keeps the rules out of the main path: it has one test of an empty list.

Each version update names the version of the list's last change, so a gateway fetches changes at once. That matters, because an expired report
also delays the other writes in it.

**The hash** is SHA-256 over a random secret and the key, cut to 128 bits. The first idea was to derive the secret from the cluster's hash seed, but
clients receive that seed for routing. A seeded xxHash is faster, and can be inverted for short keys. An export must contain the secret, or no other cluster
could apply its blocks, so the hash hides a key only from someone who cannot guess it.

**Loads** bypass the root. Gateways filter each batch, after one confirmation for each load. Edges that were staged before a block cannot be
taken out of a stage without rewriting it on every replica. The load's job at first failed if it found a blocked key. It now labels the edges again without those
keys, and the load's version gets a rule that hides their edges. An ordinary removal of the node in that version would be wrong: after an unblock during the
labeling, it would also hide an acknowledged write. Copying the other edges into a second stage would double the load's disk space. Holding the removal until every upload
has ended was rejected: an abandoned upload would delay a block for 10 minutes.

**Merging an export** must not block a node that exists, and a hash does not name its node. The importer hashes every key of the cluster. At first a node that was
created between that scan and the block was blocked and kept its edges, and an open restore skipped the scan.

| Option | Why not, or what it costs |
| --- | --- |
| Block, scan again, and remove or unblock the node | It loses acknowledged edges, or skips some in between. |
| Block only if the version is still that of the scan | It never succeeds under traffic. |
| The root hashes its whole window | Up to 2 million keys, during which no version commits |
| **The root hashes the window's current generation** | Chosen. It refuses if that began after the scan's version, and starts a new one above 262,144 entries. The importer then reads only the newer keys and tries again. |

A load or a removal starts a generation too, so their nodes, which the root never sees, need no rule of their own.

**Evidence.** `BlockTest` cuts a server off during a block and during an unblock, and writes through it. Without the root's test it fails, because the
write stores the blocked edge.
