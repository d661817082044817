# Making a token deleted production's statistics, or failed, on an index that needs a search path

**Open** if a function needs a schema that is not its own, nor its table's, nor on any stored search path. The token is then refused.

**Found by** a model's review of the fix for [masked values in statistics](token-read-masked-values.md).

**The fault.** An index's PL/pgSQL function called a helper that the database's `search_path` finds. A token for a fork failed for good. One for `main` left that table without statistics.

**The cause.** The host used `pg_catalog, public` for every table, and committed the deletion of statistics although `ANALYZE` had failed.

**The fix.** Each table is analyzed and rewritten under the path that its owner logs in with, followed by the schemas of the table and its indexes' functions. The host's own queries
keep `pg_catalog`. On production a failed `ANALYZE` undoes the deletion and refuses the token, which would read those statistics; a foreign table just keeps its own.
One path with every schema was not chosen: of two helpers with one name, an index could be rebuilt with the wrong one.

**The cost.** Where indexes need different paths, the rewrite names every table. That fails if the names are not UTF-8, or take more than 1 MiB in one database.

**Tests.** `a_token_analyzes_and_rewrites_each_table_under_its_own_search_path` and `production_keeps_statistics_that_cannot_be_renewed_and_no_token_reads_them`.
`a_token_is_made_although_only_sessions_know_an_index_s_search_path` is expected to fail.
