# A cancelled `CREATE DATABASE` left a page busy for ever

**Seen.** Under load with statement timeouts, while all page servers were paused again and again. Every session of a branch hung, and so did
every login, waiting for the I/O of a catalog's buffer that no process was reading. It lasted until the compute was stopped. No data was harmed.
A cancelled `CREATE DATABASE`, which that load had, then gave such a hang on a page of its template, every time.
One that found no room in the scratch for another table's dirty buffer left the checkpointer and the background writer waiting for that buffer.

**Cause.** Postgres 15 remembers one buffer whose I/O is under way, and releases it as the transaction aborts. Before that, a failed
`CREATE DATABASE` reads `pg_tablespace` to remove its files. If that page is not in the buffers, its read makes Postgres forget the first.
On a disk this takes an I/O error. Since [cancels end a wait for storage](wait-for-storage-ignored-cancel.md), a cancel was enough.

**Fix.** When a call is cancelled, storage fails it or it finds no room, the library calls `AbortBufferIO` before Postgres raises the error.
It does not for other errors: after `EMFILE`, for one, Postgres tries again and goes on with the buffer.

**Tests.** `a_cancelled_copy_of_a_database_leaves_no_page_of_it_unreadable` and
`a_copy_of_a_database_that_finds_the_scratch_full_leaves_no_page_unwritable`.

**Cost.** The library uses one more of Postgres's symbols.

## On Postgres 16 and 17

A model's outside test of pages met a like hang on 17, on 0.2. These versions forget no buffer, but if the failed read was of `pg_tablespace` itself, the cleanup waits for it.
So within a `CREATE DATABASE` the library has the resource owner end its I/O. 17 has a function for that; on 16 the library reads the owner's list, whose layout is private.
The test is `a_cancelled_copy_of_a_database_does_not_wait_for_its_own_read`.
