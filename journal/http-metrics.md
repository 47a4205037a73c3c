# Metrics that cost nothing until they are scraped

Two hundred servers can share one machine, and such a cluster is rarely scraped. Using Micrometer loads 446 classes: the
first scrape took 150 to 167 ms in three fresh JVMs, against 20 to 28 ms for the second. For 200 servers that
extrapolates to about 26 s of CPU at start-up.

| Option | Problem |
| --- | --- |
| Micrometer timers from the start | Every server pays that cost |
| Timers created at the first scrape | Earlier requests are not counted |
| Plain atomic arrays, and a registry filled for each scrape | Each scrape registers its meters again |

The third is used. A request costs two atomic additions. The 200th scrape took 2.7 to 4.0 ms for 25 kB, on a worker
thread. A registry per scrape also drops the series of replicas that have moved away, with no removal logic.
