# Every compute loads `pg_stat_statements`

A run that times out should say which statements were slow. The library can only be loaded as a postmaster starts, and spares
start before they have a branch, so all computes load it or none does.

Processor time of stock Postgres 15 in single-user mode, on a loaded machine. Median and range of nine alternating runs, in ms:

| | Without | With |
|---|---|---|
| Start and stop | 37.3 (32.6 to 39.6) | 39.8 (34.7 to 48.0) |
| The same, with 5,000 lookups by key | 116.8 (96.5 to 127.8) | 121.1 (103.1 to 149.3) |

So a start costs about 2.5 ms more, which a spare pays ahead of need. The cost for a statement is lost in the noise.
Many sessions that run one statement share a spinlock; that was not measured.

- The library keeps the text of a utility statement whole, and on Postgres 15 `app` can join `pg_read_all_stats`. So those are
  not tracked, and a slow migration's DDL is not listed. [Later](bugs/report-missed-the-slow-migration.md) they were, without their constants.
- Loading it adds a line to `EXPLAIN VERBOSE`, which `compute_query_id = regress` hides.
- Its file of texts has no bound, and lies in memory. The preloaded library bounds it.

`silt run` asks as `app`, with `psql`, in a transaction that it rolls back. The host could ask without `psql`, but only by
running DDL as a superuser in a tenant's database.
