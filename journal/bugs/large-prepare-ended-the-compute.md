# A large `PREPARE` or logical message ended every session

**Seen.** A `PREPARE TRANSACTION` or a `pg_logical_emit_message` over 47 MiB discarded its compute, and so did the `PREPARE` that took
the open ones past 256 MiB. By reading, so did twelve million subtransactions, whether they committed or not.

**Cause.** The host checked these limits in the WAL. By then Postgres can no longer fail the statement.

**Fix.** A message is shortened like [a long commit](long-commit-record.md). For the others the library has Postgres call it before
a transaction is prepared or a subtransaction released, and raises an error. Sessions that prepare at once reserve their room.

**Tests.** `compute/limits.rs`. That of subtransactions lowers the limit, as the real one takes minutes to reach.

**Locks** were not measured at first. With `max_locks_per_transaction` at 9,000, a `PREPARE` with 1.6 million still ended every
session. The library now counts them in Postgres's own list. Test: `a_prepare_with_too_many_locks_fails_alone`.

**Cost.** The limits are 43 MiB and 252 MiB, which leaves 4 MiB for what is not measured. Each `PREPARE` copies the table of locks,
and a serializable one is charged with everyone's predicate locks. Subtransactions count even if their parent is rolled back.
No user can miss a message's content: `wal_level` rules out decoding, and neither Postgres nor an export reads back a message of any size.
