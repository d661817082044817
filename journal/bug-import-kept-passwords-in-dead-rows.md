# A prepared transaction kept a source's passwords

**Seen.** An import said that it had removed the passwords of a subscription and a user mapping, and the tenant's pages still held
them, where a shell in a fork can read them.

**Cause.** `VACUUM FULL` keeps the dead rows that are newer than a prepared transaction.

**Fix.** A source is refused if a row of those catalogs is newer than a prepared transaction. We first compared `reltuples` with
the live rows, but the rebuilding of indexes corrects that figure.

**Test.** `a_password_that_a_prepared_transaction_keeps_in_a_dead_row_is_refused`.

**Cost.** A source with both must end its prepared transactions first. The hashes of its own roles' passwords are not checked, which
would refuse nearly every source with a prepared transaction.
