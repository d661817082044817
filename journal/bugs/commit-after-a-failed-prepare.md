# Open: a commit after a failed `PREPARE`, in data of earlier releases

**Seen.** First with an edited WAL: a `PREPARE` record, a plain abort, and then `COMMIT PREPARED`. The transaction's rows are not visible.
Later with an earlier release's own cluster, where a debugger made an allocation fail: the rows were there until the compute stopped.
Postgres logs that abort if it fails in the last steps of `PREPARE TRANSACTION`, where it takes no cancel, and we know of no error
there but a lack of memory. Someone must then commit a transaction whose `PREPARE` failed. [Hosts now refuse that abort](error-after-a-prepare-record.md).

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

**Failed attempt: the cautious form.** It takes every record of that length for a start, and mends only if nothing was written after the first.
We made six such branches under an earlier release, stopped it in order, and upgraded. The prototype was a script. It judged each branch by its
records' lengths and, separately, by whether any page had changed, and the two agreed. It then cleared the bit in an export, for a stock Postgres to read.

| After the `COMMIT PREPARED` | Verdict | With the bit cleared |
|---|---|---|
| The compute stopped | mend | right |
| It stopped, and another only read | mend | right |
| It stopped; the transaction had also made a table | mend | **that table has no file**, and reading it fails |
| It passed a checkpoint, and updated another row | leave | right, so the loss stays needlessly |
| It stopped, and another updated the same row | leave | two rows with one primary key |
| It stopped, and another only read; the transaction had updated 33 rows | leave | **those 33 rows are gone**, as the read had pruned their new versions |

So it mends no branch that went on working past its next checkpoint, which comes within five minutes, and a mere `SELECT` can make the mend destroy rows.
Where it does mend, it can break a branch that was readable: the plain abort has already dropped the files that the transaction made. A further check
could leave those alone too. What remains is a branch whose last writes ever were within one checkpoint of that commit, and which still has that history.
For that, every start would search all of `pg_xact`, and the mend would need a new kind of record, so that past positions read as they did. Those would
still lack the commit. We did not put it into the product.

**Test.** `a_commit_prepared_after_a_plain_abort_is_kept`, which is expected to fail.
