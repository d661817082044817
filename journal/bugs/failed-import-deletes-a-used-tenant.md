# A first import that failed late deleted a tenant in use

**Found by** a model's outside test of copies.

**Showed** when a first import stood still, the operator went on with `--refresh`, and the team used the tenant. The first command woke,
failed, and deleted the tenant with its protected `main`. Had it succeeded, it would have replaced that `main`.

**Cause.** The command acted on a name, long after it had made what the name then stood for.

**Fix.** Both acts carry the tenant's id, and the controller compares it in the deciding transaction. The deletion also needs a `main` that was never
started or replaced, and no other branch. It has a route of its own, since a controller of 0.2 would ignore a new parameter and delete.
The replacement's condition is a parameter for just that reason: an import must work through such a controller.

A fork writes no row that the deletion reads, and making it write one would have a tenant's forks wait for each other. So a fork can commit between
the deletion's listing and its commit. The controller lists again afterwards, and undeletes the tenant if it finds one. No test forces that race.

A model's review of the fix found that an import which succeeds still replaced a `main` that was written meanwhile. Refusing would fail a long import for
one curious connection, so the command undeletes that state as `main-before-import`. If it is killed or paused just then, the state is kept for a day, as after a refresh.

**Cost.** A failed import leaves its tenant, and says so, if somebody has only connected to it, or if the controller is still of 0.2.

**Tests.** `a_failed_first_import_deletes_its_tenant_only_if_nobody_has_used_it`, `a_first_import_that_a_refresh_has_overtaken_leaves_main_alone`,
`a_first_import_keeps_what_was_written_to_main_meanwhile`.
