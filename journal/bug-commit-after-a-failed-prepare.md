# Open: a commit after a failed `PREPARE`, in data of earlier releases

**Seen.** Only with an edited WAL: a `PREPARE` record, a plain abort, and then `COMMIT PREPARED`. The transaction's rows are not visible.
Postgres logs that abort if it fails in the last steps of `PREPARE TRANSACTION`, where it takes no cancel, and we know of no error
there but a lack of memory. Someone must then commit a transaction whose `PREPARE` failed. [Hosts now refuse that abort](bug-error-after-a-prepare-record.md).

**Cause.** Storage adds an outcome to `pg_xact` with an OR. Both together mean "sub-committed", which Postgres takes for not committed.

**Failed attempt.** We let the last outcome win, as Postgres's recovery does, and the row came back. But a branch that has run since took the
transaction for aborted, and built on that. With one later `UPDATE` of the same row, the table had two rows with one primary key. Both
commits were acknowledged, so no reading keeps both. A vacuum may also have removed some of the rows, and a status page does not say
whether any of this has happened.

**Refusing is worse.** Both bits are an exact sign, but Postgres reads `pg_xact` by the page, so storage can only refuse 32,768
transactions at once. We tried that on a stock Postgres, by making the read fail. If it is the newest page, the server does not start. With an
older one, ours let nobody connect, `pg_dump` included, since rows of the catalogs needed it. That puts every later commit out of reach,
and no command could bring it back. Nor can the transaction's own rows be refused: once Postgres has taken them for aborted, it marks
and prunes them like any others. Mending it only in WAL that is yet to be ingested is the failed attempt again, because a page server
ingests anew what it had not saved, though a compute may have started from that.

Nor can a start mend it only where no compute has built on it. That needs the order of the commit and the later starts, and a stored
status page has neither. Untried: while the history reaches back that far, an older version of the page would give the order. That could
mend only a branch that has not started since, and every start would have to search `pg_xact` for both bits.

**Test.** `a_commit_prepared_after_a_plain_abort_is_kept`, which is expected to fail.
