# A branch did not start after a large PREPARE

**Seen.** By a model's outside test of Postgres's features, on 0.2. `app` prepared a transaction with about 22,300 locks. Every later start, also a fork's, failed with "out of shared memory".

**Cause.** Beyond its table's nominal size Postgres uses spare shared memory, and a start gets a few dozen fewer locks from that than a running server.

**Fix.** A start counts the locks and predicate locks in the stored states. Over 6,400 of a kind, it raises that table's setting until the prepared transactions' share holds them all,
unless the host's is higher. An export names the setting too.

**Not chosen.** Refusing such a `PREPARE`. It would have left the branches that already do not start, and stock Postgres accepts it.

**Cost.** Such a start cannot use a spare. The larger table grants more locks in turn, so a tenant that fills it again after each of several restarts can outgrow `--compute-memory`.

**Test.** `a_branch_starts_with_as_many_prepared_locks_as_postgres_has_granted`.
