# An upgrade node by node starts from the release before, finished

## The problem

Release 0.3 ran beside the nodes of 0.2. That took disposable forks and their claims (544 lines, with mentions in 37 files, most of them on the path of a fork),
seven checks of the cluster version, and switches that made today's nodes play 0.2. None of it was ever run against the real 0.2:
`make rolling-upgrade` went only from the checkout to a made-up next release.

## The decision

A release runs beside the one before it, at that one's newest cluster version, and beside no other. All earlier data opens with the cluster stopped.
`make rolling-upgrade FROM=...` starts a cluster on the real earlier program, and adds faults while both releases run.

So a controller of 0.4 that finds version 3, 4 or 5 must raise it to 6 before it serves. That is right if the cluster was stopped. If one controller
was restarted in a live cluster of 0.2, every other node would exit on hearing of version 6, with no way back.

| To tell the two apart | Verdict |
|---|---|
| raise without asking, as for 0.1 | 0.1 speaks another protocol, so a mistake there harms nothing. 0.2 speaks today's |
| the nodes' rows in the catalog | they look the same whether those nodes run or not |
| the release's name | 0.3 calls itself 0.2.0 |
| dial each node's address | in a stopped upgrade the new nodes already listen there, and the greeting names no release |
| a flag by which the operator says that all has stopped | `silt up` on an old directory would need it too, and it would stay in the units |
| raise if every row says 0.3 | saves one command, but ends the way back to 0.2 unasked, while claims of 0.2 may stand |
| **listen for heartbeats first** | chosen. Every node calls every controller, a silent one every 50 ms, and gives its range of cluster versions |

The controller lets three attempts to open the catalog fail, a second apart. It counts attempts and not seconds, so a pause of its own shortens nothing.

Refusing a heartbeat of 0.2 with an error looked right, and is not: the node logs that at debug level and runs on. It exits only on a reply that has
a version beyond its range. So it gets the reply, and is left out of the roster.

## Cost and limits

- The first start on a catalog of 0.2 takes three seconds more.
- A node of 0.2 that is frozen or cut off during those seconds is not heard. It exits when it next reaches a controller. Until then a disposable fork on it can answer stale,
  since acceptors no longer keep its claim. The manual says to make sure that such hosts are off.
- A cluster of 0.1 now has the migrations of versions 1 and 4 due together. `start-of-stamps` reads what `earlier-wal` uploads, so steps wait for those of earlier versions.

## Results

From a release build of `0a3459b5` to an unoptimised build of the checkout, seed 1, at a load average of 65 on 32 cores: 408 s, 25 rounds of restarts, 17 faults of 11 kinds,
166,665 operations checked, and every promise kept. None of 127 runs failed.
