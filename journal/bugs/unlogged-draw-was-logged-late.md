# A draw from an unlogged sequence was logged late, or not at all

**Found by** a tester who had not written [the logging of the first change](../unlogged-rows-in-forks.md).

**Seen.** While `SELECT nextval('s'), pg_sleep(8)` ran, another session read 2 from the unlogged sequence, and a later fork had 1. And if a `nextval` or `setval`
was the first statement after a crash, every later fork had the sequence at its start. No answer warned, and a parent without a session was not stopped.

**Cause.** The library noticed a draw only by the transaction's lock, at its next reply. It looked for locks only on relations that it had listed before the
statement, and listed none until it had come across an unlogged file. After a crash, the draw itself was the first to open one.

**Fix.** The library wraps `nextval` and `setval`, asks the catalog cache whether the sequence is unlogged, and logs the change before the draw. The host tells the
library from the start that there may be unlogged relations, if the WAL has ever had any.

An identity column calls neither function, and the JIT compiler calls the originals by name, so the check of locks stays for those two. To close their window, each
reader of an unlogged sequence asks the lock manager who else holds its lock. That was first rejected, since two readers of `pg_sequences` at one moment then void the rows.
But that costs a stop of the parent or a warning, where the window gave a wrong value in silence, which the test has now shown for an identity column.
The reader at first asked only about sequences whose lock it still held. A read in a subtransaction that was rolled back then saw 6, and a later fork had 5. So it asks about all unlogged sequences of its database.

`pg_surgery` changes rows with no transaction ID, so no commit looked at its lock, and a fork had the page of the last clean stop. A call of its functions now counts as a change.

**Cost.** Two look-ups in the catalog cache for each `nextval`, and three `mprotect` calls in each backend that draws, until the compute's first change.

**Test.** `compute/unlogged_forks`, `a_draw_is_logged_while_its_statement_runs_and_also_as_the_first_thing_after_a_crash` and `the_first_change_to_any_unlogged_relation_voids_all_saved_rows`.
