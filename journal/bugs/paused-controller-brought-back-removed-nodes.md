# A paused controller brought removed acceptors back

**Found by** a model's outside test of the operator's tools.

**Seen.** Two acceptors were drained and removed while one of three controllers was paused. When it thawed, both were in the catalog again, and new branches on them never started.

**Cause.** A controller stored each node that the catalog lacked, unless it had found that one silent. It also chose a timeline's first members from its roster alone.

**Fix.** If the catalog lacks a node that this controller has seen in it, the controller forgets the node. It refuses its heartbeats for 2 s of its own running time, since old ones wait in its sockets.
A node that still runs then joins like a new one. The transaction that gives a timeline its first members reads their rows, and fails if one is gone.

**Not chosen.** A row for each removed run would shut out a node that was only cut off, until it restarts.

**Cost.** Three more rows are read for a first writer. A request that meets a removed node is repeated.

**Test.** `a_controller_that_slept_through_a_removal_neither_uses_the_node_nor_brings_it_back`
