# An imported prepared transaction had more locks than a compute holds

**Seen.** A source with `max_prepared_transactions` at 2,000 had one prepared transaction with 100,000 locks. The import succeeded,
and every start failed with "out of shared memory".

**Cause.** That setting also sizes Postgres's table of locks. The import's Postgres has the source's value, and a compute has 100.

**Fix.** The import counts the records of locks, and those of predicate locks, in the prepared state. It refuses more than a compute
with Postgres's defaults has room for. A tenant that was imported before [starts with larger tables](prepared-locks-did-not-fit-a-start.md).

**Test.** `prepared_locks_are_imported_only_if_a_compute_has_room_for_them`.

**Cost.** Such a source is refused even if the hosts have a higher setting, or if Postgres's spare memory would have done.

**Held** against 300 serializable prepared transactions with 25,000 locks, just under the bound: the tenant started, and committed one.
