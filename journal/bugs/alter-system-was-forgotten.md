# `ALTER SYSTEM` was forgotten

**Showed.** The statement succeeded, and its setting was gone after the branch's next sleep. A model's trial of real applications found it.

**Cause.** It writes a file in the compute's directory, which is in no WAL.

**Fix.** The library refuses the statement, and names `silt tenant update --setting`, [which lasts](../settings-and-sizes.md). Storing the file instead would have let one statement keep a branch from starting, with no way in to undo it.

**Cost.** A script that ran `ALTER SYSTEM` as an operator, for the life of one compute, now fails.

**Tests.** `not_even_the_superuser_can_change_what_promises_rest_on` and `a_tenants_settings_last_and_none_can_keep_it_from_starting`.
