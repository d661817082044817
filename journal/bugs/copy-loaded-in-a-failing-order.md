# A copy loaded a sound source in an order that failed

**Found by** a model's outside test of copies.

**Showed.** Chained materialized views, hash partitions of an enum, an index that calls into another schema, and an inherited `NOT NULL ... NOT VALID` each failed a copy.

**Cause.** Views were filled in the order of their definitions. An enum's hash is that of its OID. Schemas were granted after the indexes. The constraint reached children that were still loading.

**Fix.** A view that meets an unfilled one waits for the others. Such rows go through the topmost table. Schemas are open during the load. The constraint follows all rows.

**Other ways.** Ordering views by `pg_depend` misses one that reads another through a function.

**Cost.** A view may be begun more than once.

**Tests.** `materialized_views_may_read_one_another`, `rows_find_their_partition_by_the_hash_of_an_enum`, `functions_of_indexes_and_columns_find_what_they_found_in_the_source`, `a_constraint_that_is_not_valid_waits_for_the_rows_of_children`.
