# An import took files that its Postgres had not read

**Seen.** While trying to break [the refusal of a catalog's init fork](bug-prepared-write-to-a-catalog.md). A page in `2611.1` or in
`2611_init.1` became a row of `pg_inherits` that no check had seen. And with `pg_twophase/000002D5` renamed to `2D5`, a tenant got a
prepared `CREATE ROLE … SUPERUSER`, which the import otherwise refuses.

**Cause.** Postgres stops at a relation's first segment that is not full, and reads prepared state only under eight capital digits. The
import examines through Postgres, but took every file whose name it could parse.

**Fix.** It leaves such prepared state behind, and refuses such a segment unless it is empty.

**The fix's own bug.** At first the segment was left behind too. So a copy with a short or missing segment lost the later rows, without a word.

**Tests.** `a_segment_that_postgres_does_not_read_is_refused`, `prepared_state_under_a_name_that_postgres_does_not_read_is_left_behind`,
`a_relation_reaches_as_far_as_its_first_segment_that_is_not_full`.

**Cost.** A stray segment, as a backup may have of a large table that was truncated meanwhile, needs a new copy or must be removed.
[Forged pages](bug-forged-sources-and-the-past.md) stay open.
