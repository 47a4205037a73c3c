# The switch of a bulk load could exceed a log entry

**Found by** a model-run reading of every caller of `appendEntry`. It was not seen on running servers: it needs over 3,600 shards
and 17 million nodes.

**Cause.** An entry above 16 MiB stops the leader. Writes, reports and chunks are split far below that, but the switch is one entry
with 10 light components of each shard and every heavy one, each with a shard set of up to 514 bytes. That is 21 MB with 4,096 shards.

**Fix.** The coordinator keeps the 128 largest light components, which is all that the root ranks. If the heavy ones alone exceed
an entry, which takes about 2 billion nodes on 4,096 shards, the load fails and says to split it.

**Cost.** The switch is encoded once more.

**Test.** `RoundResultTest`.
