# Limits between tenants

Each limit that Silt had was for one compute, timeline or connection. A tenant may have any number of
those, so four of them bounded nothing. Reviews had named all four. Only the designs that were chosen
were built; the others were weighed on paper.

## Scratches on one disk

Each compute could take 32 GiB, and whoever wrote when the disk was full was discarded.

| Option | Why not, or why |
|---|---|
| Divide the disk by the number of places | 500 places leave each a sliver, while most hold nothing |
| A tenant may hold a multiple of what is free, as on acceptors | an acceptor's log drains by itself, but an unlogged table stays. Whoever came first would keep four fifths for good |
| **Anyone takes what is free; when nothing is, the heaviest gives way** | chosen: a tenant below an equal share never loses room to another |

Discarding is the last step. Each scratch is told the size at which it would be next, and the keeper
treats that as its limit, so it slows writes and ends a transaction first. A scratch's file never
shrank, so one large transaction would have made its compute the heaviest for life. Holes are now
punched, but only on a crowded disk, so that nobody else pays for it.

## Log that is never committed

Only committed log can move to object storage, so a hostile compute could keep 80% of an acceptor's
disk. A limit for each timeline is not enough, since forks are free. A limit for each tenant can
deadlock: each acceptor holds other timelines' tails, and refuses the copy that would commit one. So
the limit binds only computes. Repairs by other nodes pass, and they are what commits an abandoned
tail. It is a quarter of the disk, which with one more run is still below the 40% at which others'
log starts to move.

## Giant records on a page server

A page server learned a record's size by receiving it. It had a limit of two for each tenant, and
dropped and fetched again those beyond it, which bounded what was kept and not what arrived. Now a
read says how much it has room for, and an acceptor that has more answers with the length. A second
cause turned up on the way: the buffer in which a record is joined was shrunk only at the next record,
so a timeline whose log ended in a giant kept 47 MiB.

With twelve tenants that each wrote a record of 46 MiB, all ingested at once, and caches of 32 MiB, the
server first peaked at 563 MiB, still over its limit of 544. The reader asked a second and a third
acceptor after 40 ms, which a giant always takes, and the joining buffer grew by doubling. With both
mended, and room for two giants instead of three, the peak was 242 MiB. That test then passed with
the budget switched off as well, because ingest kept up with the acceptors. So it now first makes
ingest hang, and without the budget the server takes 676 MiB. With it, it took 212, and 314 once
ingest ran. Each figure is one run.

Answers that a caller does not read had a limit only for each connection. They now have one in all.
The rest of the 512 MiB that a page server may use beside its caches is still a sum of such bounds,
and not a limit on the process: each connection and each timeline in memory adds a little.

## Readers at the acceptors' limit

A new compute appends a checkpoint, so with full acceptors each one lived for ten seconds.

- *Do not wait for that checkpoint.* Readers write log too, when they prune a page, and one client
  that tries to commit would still end all the others.
- *Keep a reserve for small appends.* It runs out, and then nothing has changed.
- *Let commits wait without end.* Their backends fill every connection, and hold the lock that a
  reader needs to evict a dirty page.
- **Start read-only.** Chosen. Postgres itself refuses writes, and readers stay. It needs no term,
  which matters because an election may itself need room to copy a tail.

The price is one break at each end, since Postgres cannot take back a commit record that it has
written, nor be promoted without one. The start waits for room as long as a commit would, or a
moment's shortage would fail a pull-request run with "read-only".

## Checked by taking each away

With the budget of scratches, the limit on uncommitted log, the read-only start, or a tenant's share of
a page server's reads switched off, the test of each failed. The hostile writer then held 216 MiB of a
disk of 320, against 80 with the limit.

## Crowded processors

A host starts nothing while its processors are crowded and four computes to a core are in use. Starts
that waited for storage counted as in use, so one tenant whose storage hung kept all others out. They
now count for two seconds. That was not the whole defect: a tenant with four endless queries to a core
did the same, since nobody is displaced for processors. So each other tenant now counts for at most
half the limit. Its own computes all count, so a host that serves one tenant's burst admits as many
as before. On a host of one core, each case ended in "short of processors" before the change.

Displacing a compute, as for places, was not built: it would end sessions for a shortage that only
slows them.

## `ALTER SYSTEM` on a pinned setting

This is accepted and has no effect, as on any Postgres that has the setting on its command line. We
found no clean way to refuse it. Version 15 has no switch for it and no event trigger fires. The host
could fail the write of `postgresql.auto.conf`, but Postgres renames a local file over it, so only all
settings could be refused, with an error about files. Only an operator can run it, and
`pg_settings.source` says "command line". It stays in the list of limits.

## Turns for large records

Without turns, 32 branches that each wrote records of 46 MiB took a host to 8 GB and acceptors to 2 to 3.6 GB.
