# A prepared transaction kept a source's passwords

**Seen.** An import said that it had removed the passwords of a subscription and a user mapping, and the tenant's pages still held
them, where a shell in a fork can read them.

**Cause.** `VACUUM FULL` keeps the dead rows that are newer than a prepared transaction.

**Fix.** A source is refused if a row of those catalogs is newer than a prepared transaction. We first compared `reltuples` with
the live rows, but the rebuilding of indexes corrects that figure.

**Test.** `a_password_that_a_prepared_transaction_keeps_in_a_dead_row_is_refused`.

**Cost.** A source with both must end its prepared transactions first.

**Roles' password hashes** stayed too, and that check would have refused nearly every source with a prepared transaction. So an import
ends by rewriting those catalogs with `pg_twophase` set aside, which costs one more Postgres for each database. Test:
`a_prepared_transaction_comes_along_and_keeps_no_password_in_a_dead_row`. A running branch has no such way: `silt tenant sanitize`
drops those rows once the prepared transaction has ended.
