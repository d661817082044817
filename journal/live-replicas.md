# Live replicas: redo everything, and read at a floor that never passes replay

## The problem

A tenant's primary needs somewhere to send its reports. A read-only URL shows one LSN, so a pooled connection to it never advances.
The goal was a URL that follows the head on unmodified Postgres 15 to 18, never slows the writer, lives through an outage of the
acceptors, and keeps up with 20,000 records a second from a cold start.

## The options

| Option | For | Against |
|---|---|---|
| A fixed compute for each session | No new code in Postgres's path; a start takes about 34 ms | A pooled session never advances. It remains as the fallback when no writer can be had |
| Redo only the pages that are held, and read the others at the replayed LSN | A cold replica fetches nothing | It needs an LSN for each page and races with readers. A page from later than the record that redo is at lands in shared buffers, where queries see it |
| **Redo everything, at a floor behind replay** | The writer's own rule holds, so the scratch, eviction and the page cache need no change | Every page that the writer changes is fetched once |

A spike of the third ran on all four versions. With pages absent it replayed 3,300 to 4,600 records a second without Postgres's prefetcher, and 19,000 to 25,000 with it at
`maintenance_io_concurrency` 512, against 115,000 with the pages held. Each of those hints was a request of its own.

## Decisions

**The host fetches ahead of redo.** It decodes every record anyway, to find those that must end the replica. So it knows the pages before Postgres does, and asks
for them 128 to a request.
At first it kept a fixed lead over what was *replayed*. But the host learns that only when Postgres reads WAL, and Postgres decodes hundreds of records ahead and hints at their pages, each hint a request.
With a lead of 512, 2,000 pages took 1,492 requests. The lead now counts from what Postgres has *read*, and the same test needs under 100.
`silt bench replica --size 1500MB` fetched 80 pages to a request.

**The writer logs its running transactions.** Storage could list the ids that have no outcome, which would spare the wake. But it does not know their exclusive locks, and without those a query
could run while its table is dropped or altered. To store them would have made every writer's ingest pay. Starting from the last list that the writer had logged by itself needs WAL
that may be trimmed. Postgres 15 has no SQL function for the list but `CHECKPOINT`, so the library calls `LogStandbySnapshot` when the host calls `pg_create_restore_point`.
It is logged twice. The made-up checkpoint must name the oldest running transaction, since Postgres zeroes `pg_subtrans` from there on. Without a recent list that would be the oldest
unfrozen id, up to 800 MB of zeros back.

**A replica may not settle the log.** The first version gave its token a page server's rights, so that it could find the head after a writer's crash. But an acceptor takes any compute's append for a
writer's. A repair would then have counted as a heartbeat, and as word that there is no asynchronous commit, on which forks rely. It may now only poll and pass on a proven commit, and asks a page server to settle.

**`SERIALIZABLE` is refused, as on any standby.** At a fixed LSN the library lowers a serializable default to repeatable read, which gives the same answers there. Beside a writer it does not: a
read-only transaction can see a state that no serial order has. To lower it silently would be a wrong answer, and Postgres's own error names the cure.

**A replica has no unlogged main forks.** A fixed compute refuses to open them. That refusal would have ended the redo of `CREATE DATABASE … STRATEGY FILE_COPY`, and without it the copy would show an empty table.

**Redo is exempt from the library's limits.** They count the files that one transaction creates, and the startup process never ends a transaction. A replica would have died after about three million new relations.

**The URL has an endpoint of its own.** An older controller would ignore `?replica=true` and hand out the writer's URL. Likewise a login carries the mode as the LSN `FFFFFFFF/FFFFFFFF`,
for which an older controller has no URL, and not as a field that it would skip.

**Trouble ends it.** A replica that is 30 s behind is replaced at the head, which costs one start. A replica that has replayed all that it can get is never ended for its lag, or an outage of the acceptors would end it.

## Not done

- Evicted pages are not fetched ahead. They come 64 to a request, through Postgres's own hints.
- A transaction with over 64 subtransactions delays the start. The writer would have to log their parents.
- There is no `hot_standby_feedback`, by design: it would let a replica slow its writer's vacuum.
