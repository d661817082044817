# A constraint used an index that was set aside

**Found by** a model's review of the fix for [unlogged indexes of 0.2](../unlogged-indexes-of-0.2.md).

**Cause.** An index that cannot be rebuilt is marked invalid. Queries pass over it, but a constraint does not, so one that lacks rows could miss a conflict.

**Fix.** A constraint's index is rebuilt whatever its size. If that cannot be done, and it is a hash index or a B-tree, its file becomes one page of zeros.
Postgres then fails each write to the table with "Please REINDEX it". GiST and SP-GiST have only a deleted page's xid and a cache in the words that 0.2 damaged, so they stay.

**Not chosen.** Clearing `indisready` switches the constraint off. A trigger that refuses writes would outlive the `REINDEX`, and show in dumps.

**Cost.** Until its owner's `REINDEX`, such a table takes no new rows and cannot be vacuumed, even if the index was sound.

**Later,** an index that outgrows the scratch could not be rebuilt at all. So it is [checked first](upgrade-blanked-a-sound-index.md).

**An export** has no Postgres to run this, and only marked the index invalid, so its constraint admitted a conflict. It now reads `pg_index` itself, and writes zeros for the
first page of each such index. Refusing the export would have left no way to take that state out.

**Tests.** `no_constraint_rests_on_one_that_may_miss_rows`, `neither_a_read_only_url_nor_an_export_uses_them`.
