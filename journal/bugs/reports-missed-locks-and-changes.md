# Reports missed a long lock, and some changes of the schema

## A lock of three seconds was shown as 3 ms

**Showed.** `LOCK`, a pause of three seconds, 2,000 `SHOW`s and `COMMIT` passed `--max-lock 1s`. A pool's `DISCARD ALL` beside a long `SET NOT NULL` would do the same.

**Cause.** A lock's record can stay in Postgres until its commit. Each utility statement meanwhile took one of the 1,024 stamps, though it wrote no WAL, and the lock got the oldest one that was left.

**Fix.** A stamp at the same LSN as the last one updates that one. To use up the ring now takes three pages of WAL, which Postgres's WAL writer sends without a commit.

**Cost.** None. A lock can still be short by the time that the WAL writer sleeps, if 1,024 statements that each write WAL follow within that.

**Test.** `statements_without_wal_replace_no_stamp`.

## The diff missed eight kinds of change

**Showed.** Of sixteen small changes, the diff had nothing for a TOAST table's options, a rule that fires on replicas, a membership's `INHERIT` option, the statistics targets of an index and of
extended statistics, a text search mapping, and the options and clustering of a constraint's index. `silt diff` with one side had used `pg_dump` before, which prints them.

**Cause.** The objects were listed as changed, but their definitions did not word these properties, so both sides read the same.

**Fix.** `definitions.sql` words them. A constraint's index is shown if it has something that the constraint does not say.

**Cost.** Such an index shows as one that came, when it gets its first such property.

**Test.** `the_diff_has_the_lesser_properties_of_objects`.

## Rows and locks were left out if no catalog named their table

**Showed.** A fork copied a database, inserted into a table there, and truncated or dropped it. The report had neither the rows nor the lock of the drop, and called itself complete.
So it went with a table that a prepared transaction had created before a stop.

**Cause.** Files were looked up in the catalogs at the start and the end of a compute's WAL. One that was in neither was taken for a catalog, since `pg_class` names no file for some of those.

**Fix.** A tally has the LSN at which each database's creation committed, and that database's first catalogs are read there. Rows of prepared transactions name files too.
The files of relation maps are noted, so nothing need be guessed: any other file that is not found makes the report incomplete.

**Cost.** One more scan of `pg_class` for each copy that the fork has changed. Tallies have a second format.

**Test.** `the_tables_of_a_copied_database_are_counted_whatever_becomes_of_their_files`.

## Two sessions' new files were mixed up

**Showed.** Eight sessions each truncated a table of their own in a savepoint, and inserted a row. Two of 480 such rounds were left out. The check for unknown files, above, found it.

**Cause.** A savepoint whose parent has the lock has no id yet when it makes the file. The counter kept one such file, and gave it to the next update of `pg_class`, whichever session's that was.

**Fix.** The library gives such a savepoint its id before the statement, and an update claims only a file of its own transaction. Matching the update's bytes instead would not be exact, since the record leaves out those that stay the same.

**Cost.** An `ALTER TABLE` that changes nothing takes an id for its savepoint, if the transaction has one.

**Test.** The one above fails if the savepoint gets no id. The race itself was run only by hand.

## `LOCK` and `ANALYZE` passed for a vacuum

**Showed.** `BEGIN; LOCK orders; ANALYZE empty; COMMIT` had no lock in the report, and `--max-lock` passed.

**Cause.** A transaction that overwrote a row in place and changed none was taken for a vacuum.

| Option | Outcome |
|---|---|
| Leave out only a transaction that shortens a file | A vacuum that skips its indexes locks the table and can cut nothing off. Its lock would count from the statement's start, and fail `--max-lock` |
| Look at whose row is overwritten, and with what | `LOCK t; ANALYZE t` of a table without statistics still writes the same records as such a vacuum |
| Have the library tell the host through shared memory | A count from the acceptors' WAL would not know |
| **The library logs an `XLOG_NOOP` record before such a vacuum commits** | Chosen. Every release passes over that record |

**Cost.** 32 bytes of WAL for each vacuum that locks its table. One that is cancelled between its lock and its cut still counts as a lock.

**Test.** `only_a_vacuum_s_lock_is_left_out_and_a_prepared_one_lasts_through_a_stop`.

## A prepared transaction's lock ended with its compute

**Cause.** A tally handed the next one its prepared transactions' counts, but not their locks.

**Fix.** It hands on when each lock was taken, and the next says when the transaction ended. One that is still prepared counts until the report.
If uncounted WAL follows, the lock has no time. The commit of a transaction that the parent had prepared was silently left out, and now makes the report incomplete.
A tally is also dropped if it has counted a `ROLLBACK PREPARED` that may not be saved, since the next writer could commit that transaction.

**Tests.** The same, and `a_prepared_lock_is_timed_to_its_end_unless_uncounted_wal_may_hold_that`.

## Two names became one

**Cause.** Each byte that was not UTF-8 became the same sign before counts, definitions and statements were joined by their text.

**Fix.** They are spelled as `silt diff` spells a dump, which never gives one text for different bytes.
