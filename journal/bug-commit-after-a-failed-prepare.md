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

**Failed attempt: mend it at a start, unless a compute has built on it.** We tried this in a prototype, with a stock Postgres. Bisecting the
older versions of the status page finds the commit, and shows that the abort came first. With no start since, clearing the abort's bit brought the
row back. But those versions do not show starts, and nor does any other key. A start's checkpoint changed only the bounds of the last record, 120 bytes
apart, exactly as a plain `CHECKPOINT` of the running compute did. After the first, the next `UPDATE` builds on the abort, and the mend again gave two rows
with one primary key. After the second it builds on the commit.

We did not build the cautious form, which takes every record of that length for a start. It could mend only a branch that has had no checkpoint
between the commit and its last write, and still has that history. Every start would search all of `pg_xact`. The mend would need a new kind of
record, so that past positions read as they did, and those would still lack the commit.

**Test.** `a_commit_prepared_after_a_plain_abort_is_kept`, which is expected to fail.
