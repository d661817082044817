# Forks stopped a `main` that was made by a fork

**Found by** a model's outside test of the core.

**Seen.** Branches cannot be renamed, so one is promoted by deleting `main` and forking it under that name. When another fork then filled the storage limit, `main` stopped too.

**Cause.** `is_production` was false for an unprotected branch with a parent, whatever its name.

**Fix.** It goes by the name, unless a forks-only token made the branch and can still use it: a pull request must not get production's allowance.

**Cost.** None. At first a token with `--from` such a `main` also skipped `VACUUM FULL`, and a model's outside test read 200 masked values in a fork's pages.
So a token rewrites every unprotected fork, as before, which locks that `main`'s tables in turn. Only that test's script shows this.

**Test.** `a_main_that_was_forked_is_production_unless_a_forks_only_token_can_use_it`.
