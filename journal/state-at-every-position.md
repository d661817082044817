# Knowing Postgres's state at every position

## The problem

A branch can start at any kept position, long after the log there was trimmed. Postgres then needs
its counters, its transaction-status files and the start of the last record. A user's position or
time must also be turned into a record's end.

## What we chose

Ordinary versioned keys, split by how often they change. Storage then needs no second index, and
branches, cleanup and failover apply unchanged. The price is one version for every record: on
pgbench (scale 5, loading and then 320,000 transactions), 2,078,911 records and 204 MB of log made
4,844,154 changes, and the last-record values were 10.4 MB of them before compression.

That value holds the record's end as well as its length, although the version's position says the
same. An image or a compaction may give a version another position, and a few bytes are cheaper than
a rule against it.

Status files have no keys of their own. Postgres lists `pg_commit_ts` at every start and opens a
segment of three other directories, which would each be a round trip. The counters already bound
the live segments, given one more: the oldest member. Deriving them also guarantees the pages of the
next numbers, which Postgres reads at start.

## Speed

The same log, release build, one thread, on a machine with a load average near 117, three runs each:

| | Seconds | Records a second |
|---|---|---|
| Framing, decoding and making the changes, without storing them | 0.96 to 1.11 | 1.9 to 2.2 million |
| The compute's framing and checks | 0.65 to 0.68 | 3.1 to 3.2 million |
| Stock crash recovery, all pages cached | 1.41 to 1.57 | 1.3 to 1.5 million |

The first row leaves out the layers, so it does not show that a page server beats recovery.

A quarter of the profile was `memmove`, and we blamed large futures being moved for every record. A
path without them ([patch](state-at-every-position-no-futures.patch)) left that share at 24%, and its best
run at 0.96 s against 0.99 s. The copies are small and everywhere. We kept the simpler code.

## What the oracle taught

Comparing files with stock recovery at 308 positions found no difference in ours. It showed that
stock Postgres leaves behind the commit-time segment in which transaction ids wrap around.

We then broke ingest in five ways, and the oracle missed two. Postgres fills in the next multixact's
offset at every start, which hid that we had not; it matters when two multixacts are logged out of
order. And pages left beyond a truncation are invisible until the table grows over them without
writing them. Both now have a check of their own.
