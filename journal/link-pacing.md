# Pacing of links, and relays

## Question, written before the run

With 36 servers at 300,000 edges/s, `TrafficMeter` counts 753,000 frames/s without pacing, 403,000 with it, and 369,000 with it and without relays. Without relays the
root's leader has 47,000 frames/s in both directions, against 23,000. The simulation charges nothing for a packet, so there pacing only adds latency, and one machine has no cost for each
machine's packets either.

On separate small machines, which messages should wait, under which budget, and do 36 servers need relays? The frames of a server and of the root's leader follow the number of
servers, so the smallest cluster that answers this has the 36 servers of the target, and the 24 clients that its load needs.
