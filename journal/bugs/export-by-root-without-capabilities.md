# Root without capabilities could not export

**Seen.** With `CAP_CHOWN` dropped, as in a container, `silt tenant export` failed at its end with "Operation not permitted".

**Cause.** Root always gave the files to `postgres`.

**Fix.** It keeps them if it cannot switch users.

**Test.** `root_that_cannot_give_files_away_exports_and_imports`.

**Cost.** None.
