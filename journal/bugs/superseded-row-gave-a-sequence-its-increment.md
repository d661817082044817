# A superseded row gave a prepared sequence its old increment

**Found by** a model's outside test of the core.

**Seen.** A transaction changed an increment, ran `SET LOGGED` and `GRANT` in savepoints, and was prepared. After a fork or a crash,
and `COMMIT PREPARED`, `nextval` repeated committed values.

**Cause.** Two pending versions of the sequence's `pg_class` row named one file. Only the last is joined with its transaction's
increment, and whichever lay later in the catalog won.

**Fix.** A pending version that its transaction has replaced names no increment (`postgres`, `sequences/catalog.rs`). Merely ranking it lower would
leave a wrong increment in the cache for a file that `ROLLBACK TO` brings back. A crashed transaction cannot have touched a prepared one's rows, and
committed versions still outrank its own.

**Cost.** None. Stored pages were right, but values that were repeated stay so.

**Test.** `a_sequence_whose_last_pending_row_lies_on_an_earlier_page_never_repeats_a_value`.
