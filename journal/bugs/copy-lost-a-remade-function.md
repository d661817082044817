# A copy left out a function that was dropped and made again

**Found by** a model's review of the fix for [a copy's settings](copy-computed-under-other-settings.md).

**Showed.** The import succeeded without the function, and gave a syntax error as the reason.

**Cause.** Postgres prints a function's arguments and result from the present catalog, whatever the snapshot. A reader cannot lock a function.

**Fix.** Once the definitions are read, each function of the snapshot must still exist, or the copy fails with "try again".

**Cost.** Two lists of the source's functions. A drop just after `pg_dump` has read the function fails the copy too. `CREATE OR REPLACE` does not.

**Test.** `a_function_that_is_made_anew_meanwhile_fails_the_copy`.
