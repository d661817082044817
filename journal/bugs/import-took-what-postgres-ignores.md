# An import took files that its Postgres had not read

**Seen.** While trying to break [the refusal of a catalog's init fork](prepared-write-to-a-catalog.md). A page in `2611.1` or in
`2611_init.1` became a row of `pg_inherits` that no check had seen. And with `pg_twophase/000002D5` renamed to `2D5`, a tenant got a
prepared `CREATE ROLE … SUPERUSER`, which the import otherwise refuses.

**Cause.** Postgres stops at a relation's first segment that is not full, and reads prepared state only under eight capital digits. The
import examines through Postgres, but took every file whose name it could parse.

**Fix.** It leaves such prepared state behind, and such a segment too if its pages are empty or its relation has no first file. It refuses any other.

**The fix's own bugs.** At first every such segment was left behind. So a copy with a short or missing segment lost the later rows, without a word.
Then every one with pages was refused, and so were two sound base backups. Each had copied a 1 GB table's second segment before the table was
dropped, or shortened by a vacuum, and the first one after.

**Tests.** `a_segment_that_postgres_does_not_read_is_refused`, `prepared_state_under_a_name_that_postgres_does_not_read_is_left_behind`,
`a_relation_reaches_as_far_as_its_first_segment_that_is_not_full`, `a_stray_segment_without_rows_or_without_a_relation_is_left_behind`.

**Cost.** That rule [misjudged indexes and orphans](import-misjudged-stray-segments.md), and was replaced.
[Forged pages](forged-sources-and-the-past.md) stay open.

**Held** for a base backup of a table that grew past 1 GB meanwhile, and a crashed server with an orphan and with unlogged and temporary tables over 1 GB.
