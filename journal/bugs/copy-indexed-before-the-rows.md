# A copy filled an index before the rows that its function reads

**Found by** a model's review of the fix for [a copy's settings](copy-computed-under-other-settings.md).

**Showed.** On 17, an index whose function looked up a row's parent found 0 of 3,000 rows. A lookup in another table could miss on any version.

**Cause.** From 17 on Postgres builds indexes with a fixed search path, so such an index was made before its rows. Elsewhere it waited only for its own table.

**Fix.** It is built after all tables. For that one transaction, its functions have the source's search path as their own setting, unless they have one or are a superuser's.

**Other ways.** Building early only what fails late in the rehearsal misses a function that finds the `=` of `text` for `citext`.

**Cost.** These indexes are built one at a time, and their functions are not inlined. That was not timed.

**Test.** `the_functions_of_an_index_find_all_rows_and_the_search_path`.

**Left open.** Three cases fail the copy with Postgres's error. A function that reads its own table fails if that has another index already, since the planner then opens the unfinished one;
`CREATE INDEX CONCURRENTLY` might do, but cannot share a transaction with the settings. One that reads another role's table lacks its grant. From 17 on, `ANALYZE` finds no short name in an expression's function.
