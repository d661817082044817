# A copy filled an index before the rows that its function reads

**Found by** a model's review of the fix for [a copy's settings](copy-computed-under-other-settings.md).

**Showed.** On 17, an index whose function looked up a row's parent found 0 of 3,000 rows. A lookup in another table could miss on any version.

**Cause.** From 17 on Postgres builds indexes with a fixed search path, so such an index was made before its rows. Elsewhere it waited only for its own table.

**Fix.** It is built after all tables. For that one transaction, its functions have the source's search path as their own setting, unless they have one or are a superuser's.

**Other ways.** Building early only what fails late in the rehearsal misses a function that finds the `=` of `text` for `citext`.

**Cost.** These indexes are built one at a time, and their functions are not inlined. That was not timed.

**Test.** `the_functions_of_an_index_find_all_rows_and_the_search_path`.

**The fix's own bugs** each failed the copy. A function that read its own table had the planner open the unfinished index, and one that read another role's table lacked its grant.
After either error the index is built again with `CONCURRENTLY`, which hides it from the planner, while its owner is lent `pg_read_all_data`. Building it after the grants would put it under row security.
From 17 on, `ANALYZE` found no short name in an expression's function; the table is then analyzed without its indexes.
The test is `the_function_of_an_index_may_read_its_own_table_another_roles_or_a_short_name`.
