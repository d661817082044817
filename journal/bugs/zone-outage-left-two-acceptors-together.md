# A zone outage left two acceptors in one zone for good

Six acceptors in three zones, and one zone away for longer than `--gone-after`. When it was back it held no timeline, and every node showed as
`up`. Stopping another zone then stopped 9 of 16 branches. Placement puts health before zones, and only retired members were ever replaced.

| Option | Why not |
|---|---|
| Put zones before health | a branch would run on two live acceptors for the whole outage, and existing ones are not mended |
| Read all timelines whenever an acceptor returns | a million rows for each reboot |
| A task for each such timeline | in a cluster of two zones they would be retried for ever |

A `Crowded` row is written with each membership that repeats a zone, under the number of zones that it has. The leader reads only the numbers
below what the cluster offers, so a cluster of one or two zones costs nothing, and a new zone needs no scan. All timelines are read once if the
catalog has no such index, and when an acceptor changes its zone.

The move is the usual joint change, four at a time. It has stricter conditions, since nothing forces it. It begins only while all four acceptors
are well. It finishes only when all three successors are level: the usual majority would let a healthy copy be given up for a joiner that had just died.
Asking for all four was a mistake: a catch-up does not wait for the one that leaves, so a move failed whenever that one answered last.
Otherwise it is abandoned at once, since a joint membership that is left standing needs more acceptors than the old one.

At 32 moves a pass and at most a pass a second, a million timelines take nine hours or more. That was not measured.
