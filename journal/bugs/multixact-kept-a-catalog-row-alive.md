# A multixact kept a catalog's old row alive

**Found by** a model's outside test of the core.

**Seen.** A superuser locked a row of `pg_sequence`, and changed the increment in a savepoint. After a fork or a crash, `nextval` repeated committed values.

**Cause.** Silt's reader of catalogs took any row whose `xmax` is a multixact for live, so a copied sequence was corrected by its old increment.

**Fix.** The reader looks up the updating member in the stored multixacts (`postgres`, `catalog.rs`). The search for stale BRIN indexes uses the same reader.

**Cost.** Two or three more reads for such a row. Stored pages were right, but values that were repeated stay so.

**Test.** `a_sequence_whose_old_increment_a_multixact_ended_never_repeats_a_value`.
