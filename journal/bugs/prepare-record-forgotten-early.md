# `COMMIT PREPARED` failed a checkpoint

**Seen.** When large prepared transactions ended together, a checkpoint beside them failed with "could not read
two-phase state from WAL".

**Cause.** A checkpoint reads a `PREPARE` record back until Postgres has marked the transaction as ended, which is after
its commit is saved. The host forgot the record once that commit and 1 MiB of later ones were written.

**Fix.** An ended record is kept until a checkpoint has passed it, after which Postgres cannot ask for it. Before that
it gives way only to a new record that would take open and ended ones together past 256 MiB.

**Tests.** `an_ended_transaction_is_read_back_until_a_checkpoint_has_passed_it`.

**Cost.** The host holds up to ten minutes of a compute's `PREPARE` records. The bound on them, 256 MiB, is the same.
