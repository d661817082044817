# A statement's `queryid` confirmed a guess at a password

**Found by** a second reader, on the real system, before any release had it.

**Showed.** A monitoring role saw `create role r1 password ?` with its `queryid`. On Postgres 15 that equalled `hashtextextended` of the whole statement, so
guesses could be tried offline. On 16 to 18 the same statement had the same `queryid` on another branch.

**Cause.** Once [DDL was counted](report-missed-the-slow-migration.md), its text lost the constants, but Postgres's hash of a utility statement covers them.

**Fix.** The preloaded library hashes that number again, with a key that each postmaster draws. Leaving `CREATE ROLE` uncounted would have missed a `DO` block that holds one.

**Cost.** The `queryid` of a utility statement cannot be joined with `pg_stat_activity`, nor compared across starts. From Postgres 16 on, the extension also keeps a
normalized text under the old number, which it never shows and soon evicts.

**Test.** `the_texts_of_statements_are_bounded_and_hold_no_password`.
