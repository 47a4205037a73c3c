# A console for the giant component

The console drew the first 500 edges of a component in storage order. In the giant, none of them was the customer's.

## The layout

| Option | Result |
| --- | --- |
| The existing force layout | Labels overlapped from 9 nodes on, and each expansion would move every node |
| D3's tidy tree, with labels inside the nodes | No two nodes overlap. But it centers a parent on its children, so a path of 4 hops climbed across the drawing, and left the screen on a phone. Edges outside the tree merged with its branches, and seemed to lead through other nodes. |
| Each node level with its first child (chosen) | 20 lines. The path is the first branch, so it is a straight line along the top. Edges outside the tree are dashed, and those to hubs show only for the selected node. |

A larger graph library would have replaced only those 20 lines, so D3 stays for zooming and joins. Estimating a label's width from its length made the
type and the status collide, so the labels are measured.

## Earlier and Later

They were a binary search for a version with another size or count of bans. That cannot see a ban together with its unban, and the giant differs in
every version. They now step through the first versions of the drawn nodes' edges, and their ban changes, which needed `/v1/ban-changes`. Every step is a
version that was issued, so the code that parsed the gaps out of error messages is gone. Removals are no steps, because nothing lists them by node.

## A hub's degree

No call counts a node's edges, so the console reads at most 1,000 of each drawn node, and counts the rest on request. `/v1/hubs` has exact degrees, but
only for the largest nodes and the latest version, and the page promises one version.

## The generator's hubs

The other giants are random graphs, in which no limit separates a ring from strangers. The profile `hubs` keeps the closed forms that let `bench` check
every answer in constant memory: its bans are periodic in the node index, and an account's later edges go to hubs in turn. Distances have no closed form, because they depend on the
edges that a version has, so a sample is repeated over pinned listings. That reference trusts `/v1/neighbors`, which the simulation checks.

The scores follow from the generator's constants: three of four rings in the giant have a ban, and as many banned accounts are in no ring.

## Why a step can pass a verdict

The verdict has the hops to the nearest ban, under a limit on degrees. It changes back without a trace near the drawing: an edge between two distant nodes shortens the path at version V, and another makes one of them a hub at V + 1.
Neither has an event in the feed, and all reads of the drawn nodes are the same before and after. So for any version that the console does not search, there is a history that differs only in that version's verdict.
A step across a week would need a search at each of its versions, or the servers a standing search for each node. Probing at each unban of the feed would find a part of the cases, at a search for each unban of the whole cluster.
The verdict that is shown is exact for its version.
