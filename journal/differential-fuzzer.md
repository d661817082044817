# A differential fuzzer

## The problem

Release 0.1 passed Postgres's own suites, an hour under faults, and a byte-for-byte comparison with
recovery. Ordinary SQL still made a sequence hand out used ids and a BRIN index miss rows. Each fault
needed three things in a row: a feature, a copy of it (a template, `SET LOGGED`), and then a new
compute. We had tests of each, and none of the three together. Nobody thinks of all such triples,
so they have to be drawn at random. The compute's data path was also about to be replaced, and its
likely faults are of the same kind: a cached page, then a write elsewhere, then a fork.

## What a fork is compared with

Comparing answers on one branch is easy. The question was what stands beside a fork of the past.

| Option | Verdict |
|---|---|
| A model of the tables in Rust | It would have to know MVCC, row locks and every statement. The grammar could never outgrow it |
| Stock point-in-time recovery | Reaches any LSN, but the two sides' LSNs differ, and **recovery has both faults too**. That is how 0.1 missed them |
| Running the script again on a new server | Right, but a fork costs as much as all steps before it |
| **A checkpoint, and a copy of the reference's files** | Chosen. Nothing is replayed, so the copy has the writer's own pages. Starting it aborts open transactions, keeps prepared ones and empties unlogged tables, just as a new compute does |

Only the last was built. A copy shows one state, and we want forks between any two records. So after
taking a *mark*, the generator does only work that nobody can see: open transactions, vacuums,
rewrites. Every LSN of that range must show the mark's state, including those within a page split.

Sequences are the one thing that may differ after a start. Silt's must be at or ahead of the
reference's, by at most 32 and its cache. The *reference's* is then moved to match. A `setval` on
Silt would have logged the sequence anew, and hidden the very fault that we look for.

## Interleaving without a scheduler

Sessions take turns, so a lock that is not granted at once never will be. The reference runs each
statement first, with a `lock_timeout` of 2 ms. Silt gets that timeout only for a statement that
timed out there, so its speed never decides an outcome. Real concurrency is limited to statements
that commute: writers of disjoint rows, beside a vacuum or a concurrent index build, beside readers
on sibling branches.

Rows lie in different places on the two sides, since free-space maps and hint bits differ. So no
statement may depend on physical order, there is no `SERIALIZABLE`, and autovacuum is off.

## What it finds

On 0.1's code, its first run showed the BRIN fault after 25, 83 and 133 steps. The next, with that
mended, showed a fork by time that held a later `PREPARE TRANSACTION`: a new case of the known fault
with times. `make planted-bugs` switches off the fixes for sequences and for BRIN.

Its first new fault was in the preloaded library's eviction, in three of six rounds with all caches
tiny: reading a visibility map failed with an I/O error. Clearing a bit leaves that page's LSN alone,
so the page can be patched against a floor before the clear, and replay then changes it under its
patch. Such a page now stays in the scratch until replay agrees.

We also planted faults of the kind that a new data path could have, in the FUSE compute and in
ingest, and did not keep them. The machine had three runnable threads to a core.

| Planted | Found at step | By |
|---|---|---|
| The host's cache serves an older version of one block in 16 | 54 | an insert's count |
| It serves a sibling's version of one block in 16 | 225 | an update's count |
| A truncation leaves the file's size | 67 | the sizes before and after a stop |
| `DROP DATABASE` leaves its pages | 31, in one of three rounds | a short read |
| Pages of an idle transaction are evicted | 110 to 494, in three of eleven rounds | a cursor |

## Wrong guesses

- **Comparing answers would be enough.** It cannot see a truncation that is lost, since those pages
  hold no rows. And BRIN's fault changes an answer only once the table outgrows a page of the range
  map. So the fuzzer also compares sizes across starts, and has a structural check for BRIN, which
  amcheck lacks.
- **More DDL is better.** At first every table got new files so often that little had the time
  to go stale, and the planted `DROP DATABASE` fault survived 1,440 steps. Each round now draws its
  own rate of DDL, and its own mix of steps.
- **Tiny caches evict.** Not by themselves: a scan keeps to a ring of buffers, and one forgotten
  transaction can pin the whole scratch. The script now sweeps the buffers, and waits. This is still
  the fault that takes longest to find.
- **Postgres's checkers are silent on sound data.** Two raised false alarms, and we reproduced both
  on stock Postgres alone. `brin_page_items` lists a stale item on a page that has none.
  `verify_heapam` misses the TOAST of a deleted row after `REINDEX CONCURRENTLY`, if a transaction in
  another database is older than the delete.
- **Stock Postgres is always right.** Two attempts at a quiet hour ended in errors on the stock side,
  and we reproduced both causes on stock 15.18 alone. `SET TABLESPACE` leaves a table's indexes in
  their files, so rows that the transaction adds and then aborts leave entries past the old file's
  end (seed 9003). And a second `TRUNCATE` in one transaction leaves an SP-GiST index a list of pages
  that it no longer has (9019; 9023 has the same symptom and cure). The generator now reindexes after
  the first and drops that list before the second. We did not allow the error, which is also what a
  lost page gives. Temporary tables get no SP-GiST index, since `ON COMMIT DELETE ROWS` meets the second.
- **A PANIC on a database that is made again must be ours.** Stock 15.18 alone does it. One session reads
  `pg_stat_database` and idles; another drops a database, makes it with the same `OID`, and drops it again:
  "trying to drop stats entry already dropped", after the commit.
- **The same error on both sides is agreement.** Not if it is `XX001`: Silt could have lost a page in
  the statement that meets a stock bug, and a table that fails from then on is no longer checked.
  Classes `XX` and `58` now end the round.

## What it does not reach

Relations of more than 1 GB, and so segment files; autovacuum; wraparound; a second compute host; a
fork at the head while commits are in flight, which [the check of the promises](promise-check.md)
covers. A failed script is not shrunk automatically, since a round takes one to four minutes.
