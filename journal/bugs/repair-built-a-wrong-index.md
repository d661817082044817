# The repair built a wrong index

**Found by** a model's review of the fix for [unlogged indexes of 0.2](../unlogged-indexes-of-0.2.md). No release had it.

**The fault.** A sound partial hash index, whose function compared `citext`, gave 0 of 200 rows after the upgrade.

**The cause.** The host rebuilds with `search_path=pg_catalog`, where the function's `=` is that of `text`.

**The fix.** An index that calls a function which is neither built in nor in C, also through an operator, is marked invalid and not rebuilt.
The tenant's path is no option: each client may have its own, and none is safe in a superuser's session.

**The cost.** Such an index needs its owner's `REINDEX`. Until then queries and `pg_dump` pass over it.

**Test.** `none_is_rebuilt_with_functions_that_depend_on_the_search_path`.
