# Copying over SQL

A hosted database gives no base backup, so `silt tenant import` failed for a role without `REPLICATION`. An import could not be refreshed either.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| The schema | the table of contents of `pg_dump`'s custom format, sent entry by entry | `psql` runs meta-commands on the client. `pg_restore` cannot say beforehand what will fail, and masks nothing |
| What cannot come along | a rehearsal on an empty branch | a list of what needs a superuser, which would be wrong for some version or some host's extensions |
| Where to rehearse | a second empty branch | a fork of the first, in which `--fork-superuser` would make `app` a superuser; or one transaction, which runs out of locks |
| Where to load | a new timeline on the tenant's image | a fork of `main`, which would keep every earlier copy alive as an ancestor |
| The swap | the change that a reset makes | a restore, which leaves a branch behind for each refresh |

## What the first version got wrong

The source for the last two was the database that Postgres 15's regression suite leaves, with 545 tables and materialized views.

- A materialized view that a superuser owned could not be refreshed, since that role was now ordinary. Such a role now joins the roles that own something.
- Unlogged tables arrived empty: a fork of a running compute lacks their rows. The compute is now stopped before the swap.
- The draft hashed the keys of list partitions, so rows fitted none.

## Speed

The goal was twice the speed of `pg_dump | psql` into stock Postgres. **That is not shown.**

The source was Postgres 15 with 998 MB: three tables, five indexes and a foreign key. All data was in memory. Silt was an
unoptimised build, on 32 cores with a load of 70 to 130, where a pipeline of many processes suffers most. Runs alternated.

| | Seconds |
|---|---|
| `pg_dump \| psql` into 15 | 25.4, 19.7, 26.2 |
| Import into 15 | 40.4, 27.4, 28.2 |
| Import into 18 | 23.4, 27.5, 29.0 |
| Import into 15, hashing every text column (one run, earlier) | 34.8 |

An earlier series met loads of up to 485, and ranged from 19 to 87 s for the dump and from 7 to 52 s for imports. One import into 18 failed
there with a closed connection, while the host's links to page servers were timing out. Pausing the acceptors during an import gives the same
words, since a compute gives up after ten seconds without a majority. That is the likely cause, but no log of that run proves it.
Such an error now names the session that ended, and the server's reason if one arrived.

Samples of `pg_stat_activity` in a run of 31 s showed two limits, and each got a change:

- For 20 s, up to seven of eight writers waited for one table's extension lock or for the WAL. A table now gets half of the sessions.
- For 10 s, the largest table was frozen and then indexed, one index after another. Keys are now built beside the other indexes.

Before both: 52, 14 and 36 s. After both: 33, 12 and 38 s. The noise hides their gain, so they were not timed one by one.

The floor is the longer of two things: about a gigabyte of WAL through one writer, and the largest table's chain of load, freeze,
slowest index and foreign key. The dump pays for no freeze, no `ANALYZE` and no replication. `COPY FREEZE` would save the
freeze, but allows a table only one session.

A release build of `c98fc3f` also missed the goal, on the same machine under a load of 100 to 200. The source had 1,900 MB of the same shape,
all in memory, and nothing was masked. Runs alternated, and each import's rows were checked. No idle machine has been timed.

| | Seconds |
|---|---|
| `pg_dump \| psql` into 15, with default settings | 70.6, 96.6, 55.1 |
| Import into 15 | 105.1, 152.5, 83.1 |
