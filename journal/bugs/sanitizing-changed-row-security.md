# Sanitizing changes what row security shows

**Open.** Found by a model's outside test of the operator's tools.

| It shows as | Cause | In 0.2 |
|---|---|---|
| A superuser's view and `SECURITY DEFINER` function lack rows if `app` is under row security | They pass to `app`, which [then joins no owner](app-gained-the-rights-of-owners.md) | No |
| They fail if `app` has `NOINHERIT`, on Postgres 15 | `app` joins the owners, but inherits nothing | Yes |
| A member of `app` passes row security, if a superuser had any view | `app` joins every owner for that view's sake | Yes |

**A fix to try.** Count `app`'s members and `NOINHERIT` again, and give those objects to `silt_definer`, as an import does. That role's
grants and memberships, which only an import makes, would have to survive a killed run, and to be no change in the next. It was not tried.
Counting them without that role was tried, and broke superusers' views.

On Postgres 15 an `app` with `SUPERUSER` and `NOINHERIT` also cannot read another owner's table once it is demoted. The cause is not known.
