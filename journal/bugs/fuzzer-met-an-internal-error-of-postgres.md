# The fuzzer stopped at an internal error of Postgres's own

**Seen** with seed 5126. `ALTER TABLE … ALTER id TYPE bigint` failed on both sides with XX000, "could not find tuple for constraint".

**Cause.** Not Silt. Postgres looks up the key's definition with the transaction's snapshot, so under `REPEATABLE READ` it misses
a table that was created since. Stock Postgres 15 alone does so in three statements. The fuzzer let no internal error agree with another.

**Fix.** This one message agrees with itself. If only one side gives it, the round still fails. The generator and the seeds are as they were.

**Test.** `a_missed_constraint_agrees_only_with_another`.
