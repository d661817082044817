# An import of a standby repeated ids, and missed rows by a BRIN index

**Found by** a model's outside test of writes.

**Showed** in a database that was made from a template: the next id was 4 with rows up to 13, and an index found 0 of 500 rows.

**Cause.** `CREATE DATABASE` logs a sequence with values left that need no WAL, and a range map without its entries. A standby has those pages, and an image took them for exact.

**Fix.** A standby's sequences are moved ahead by `log_cnt`. For any source, a summary to which the map does not lead is dropped from its page, so that the range is scanned until a vacuum.
`REINDEX` was not used, since it runs the source's code and needs the whole table in the copy.

**Left.** A standby that was promoted looks like a primary, whose next values must stay exact. Its import repeats the ids that it would itself.

**Cost.** A standby's sequences may skip 32 values, and Postgres starts once more for each of its databases. Each BRIN summary takes a small read.

**Test.** `a_standbys_copy_of_a_template_repeats_no_id_and_misses_no_row`.
