# Sanitizing changes what row security shows

**Found by** a model's outside test of the operator's tools.

| It shows as | Cause | In 0.2 |
|---|---|---|
| A superuser's view and `SECURITY DEFINER` function lack rows if `app` is under row security | They pass to `app`, which [then joins no owner](app-gained-the-rights-of-owners.md) | No |
| They fail if `app` has `NOINHERIT`, on Postgres 15 | `app` joins the owners, but inherits nothing | Yes |
| A member of `app` passes row security, if a superuser had any view | `app` joins every owner for that view's sake | Yes |

**Fix.** Those objects stay with their owner's name, which is now [an ordinary role with `BYPASSRLS`](../demoting-in-place.md). `app` joins nobody.
A label marks each demoted role until it has its grants, so that a killed run can be repeated.

**Cost.** A table that an operator made is no longer `app`'s after a run, and the superuser is then called `silt_admin`.

**Tests.** `sanitizing_changes_no_roles_rows`, `a_run_that_fails_leaves_no_ordinary_role_with_a_superusers_functions`.
