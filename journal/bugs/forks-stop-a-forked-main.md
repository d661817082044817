# Forks stopped a `main` that was made by a fork

**Found by** a model's outside test of the core.

**Seen.** Branches cannot be renamed, so one is promoted by deleting `main` and forking it under that name. When another fork then filled the storage limit, `main` stopped too.

**Cause.** `is_production` was false for an unprotected branch with a parent, whatever its name.

**Fix.** It goes by the name, unless a forks-only token made the branch and can still use it: a pull request must not get production's allowance.

**Cost.** Making a token with `--from` such a `main` no longer runs `VACUUM FULL` on it, as the manual says of any `main`.

**Test.** `a_main_that_was_forked_is_production_unless_a_forks_only_token_can_use_it`.
