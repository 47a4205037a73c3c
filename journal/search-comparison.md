# Searches a second against Neo4j

The target was three times Neo4j's rate on the same graph and cores, with the same answers, and the goal ten times.
`docs/internals/benchmarking.md` has the method. "Neo4j" is not one number, so `bin/compare-searches` measures three ways to ask it.

## Results

`bin/compare-searches --duration 5` at c9208c9c, on an otherwise idle 32-core AMD EPYC VM: 8 cores for the servers, 8 for the load generator,
loopback, and no writes. The systems ran alternately, three times each. No answer was wrong.

| System | Searches a second, each run | Stitchgraph's median over its median |
| --- | --- | --- |
| Stitchgraph, three servers, fresh `/v1/paths` | 101,253; 107,998; 99,306 | |
| Neo4j, Cypher over Bolt (not warm, see below) | 6,628; 5,401; 8,256 | Not valid |
| Neo4j, Cypher in its own process | 35,985; 43,325; 40,690 | 2.5 |
| Neo4j, breadth-first search on its Java API in its own process | 196,077; 209,106; 200,424 | 0.5 |

**The steps of 5 s were too short for Bolt.** Its rate was a sixth of the same query's without a network, which looked wrong. One run with steps of 10 s, on
8 reserved cores of a busy machine and with a fifth of the graph, gave 20,378 a second over Bolt, with the server's cores saturated and the client at 2.3 of 4.
The embedded rates were then 56,116 and 319,138, partly because of the smaller graph. So the ratio to a networked Neo4j is about 5, from a single run that is not like for like,
and not the 15 of the table. The ratio of 2.5 may be too high for the same reason. The default step is now 20 s, and has not been run on an idle machine.

The target is therefore probably met against Neo4j as a service, and is missed against Neo4j inside the caller's process. The goal is missed.

## Where the time goes

A profile of the three servers at 101,000 searches a second has 60 µs of CPU for each search.

| Part | Share |
| --- | --- |
| Reading neighborhoods on the workers | 55% |
| Of that: `pread` of a block, and its checksum | 23% |
| Of that: decoding the block's keys | 7% |
| Of that: the files' filters | 6% |
| The protocol loop | 24% |
| The HTTP threads | 15% |

Neo4j follows record pointers in its own page cache, while each of our hops is a system call and a search in a packed block.

## With the replicas' caches read by the gateway

Two single runs on the idle machine, after [the second pass](search-cost.md): 169,680 searches a second with its first change (steps of 8 s), and 163,579 at e344edb6 (6 s). Neo4j, just before the second, had 10,792 over Bolt,
53,625 with embedded Cypher and 300,116 in Java. So the ratios are 15, 3.05 and 0.55. Neo4j's embedded rates are a third to a half higher than above, and Bolt may still not be warm. The target is met by a
margin that one run does not establish, and the goal only against Bolt.

A profile on busy cores then had 54% of the servers' time on the three protocol loops, 30% on the HTTP threads and 16% on the workers. The search itself is 40% of those loops, and 16 points of that are the two cache misses of each record.
Ten times Cypher would need 15 µs of CPU for a whole request, which is about what the HTTP threads take alone.

## Choices

- Cypher with `SHORTEST 1` served 36,761 searches a second on 4 busy cores, and sorting all paths by length 15,268. The comparison uses the first.
- Neo4j's 213 jars are outside the build, which compiles against five of them. That keeps their Netty and Jackson away from the client's.
- Neo4j returns only the distance, has no replica, and states no version. All of that favours it. Both graphs are bulk-loaded and fit in memory.
