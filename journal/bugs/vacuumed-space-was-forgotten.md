# A table without an index never used its vacuumed space

**Seen.** By a model's outside test of Postgres's features, on 0.2. On Postgres 17 and 18, 40,000 rows grew from 1,177 pages to 3,293 over four stops.

**Cause.** Ingest [counts freed rows](../free-space.md) in the record of a vacuum's second pass. From 17 on, a table without indexes has none.

**Fix.** The items that the first pass frees count too. In other tables those are old versions of HOT chains, whose room is as free.

**Cost.** Ingest changes the map for each page on which that pass frees an item. Space that was forgotten before stays so.

**Test.** `a_table_without_an_index_keeps_its_vacuumed_space`.
