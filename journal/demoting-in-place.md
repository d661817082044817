# Demoting superusers in place

No role of a source may stay a superuser, since any fork's URL can take every role. Yet a superuser's views and
`SECURITY DEFINER` functions must answer as they did.

## The problem

Up to 0.3, three pieces of code imitated a superuser, each in its own way: with policies, with other owners (`app`,
`silt_definer`, namesakes), and with memberships. Eleven of eleven cases that a model's audit wrote gave a role other rows than
its source did, and none of them failed. Eight earlier fixes had each moved the fault to another case.

The cause was the same in all. Members inherit a policy or a membership, but never an attribute, and an owner's name shows in `current_user`.

## The rule

A superuser keeps its OID, name, objects and members, and gets `BYPASSRLS`. It joins the other roles only if no ordinary role is
its member, and otherwise gets grants. `image/sql/roles/demote.sql` and `grants.sql` are the whole rule, and all three ways in run them.

| Question | Options | Choice |
|---|---|---|
| OID 10 owns the catalogs, and cannot be demoted | Give its objects to `app`; give its name and objects to a new role | The new role. OID 10 becomes `silt_admin`, which frees `admin` |
| Keep superusers that nobody can become? | With `SET false`, `app` still added a column default that ran as one | No |
| Does a source's own `app` join the owners? | Unless it has members or row security, as imports did; never if it has any right, as copies did | Never. Otherwise a test passes on a fork that production would refuse |
| Grants only, and no memberships? | A dump then has a `GRANT` for each table, and a migration as `postgres` cannot alter others' tables | Memberships where they reach nobody else |
| How does a host know the superuser's name? | A field of the tenant; trying both names; asking Postgres | A refresh or `sanitize` changes the name within one history, and a tenant could create the other name. So the library writes OID 10's name over a placeholder during the login |
| How does an ordinary `admin` log in? | A new user name for operators, which breaks their URLs; trying both passwords | The gateway tries the operator's, and then the branch's. The host refuses a superuser, as for any role |
| How are objects given away? | `ALTER … OWNER` needs names, and Postgres does not read back all that it prints | Rows in `pg_shdepend` for a role that lives for one transaction, and `REASSIGN OWNED` |
| When does `sanitize` demote? | First, as an import could | Last. Otherwise a killed run leaves an ordinary role that owns a function in C. Until then the scripts treat those roles as ordinary |
| A copy needs a superuser for `BYPASSRLS` | `947eff9a` did that, and was undone to keep a promise | The promise changed. That session is with the database `postgres`, and gets only numbers |

A copy used to leave and rejoin `app`'s roles around each materialized view. Now the roles are final before any is filled,
and the session goes on as a temporary member of every role.

## Found on the way

From 16 on, `app` managed the source's roles through `silt_role_admin`, and `pg_has_role(…, 'member')` counts that. A policy that asks it
showed a source's own `app`, and its members, other rows. Such an `app` now manages only the roles that it did.

A host asks whether a role is a superuser before the backend looks its name up. A tenant's own `silt_admin` could pass that question just
before `sanitize` gave the name to OID 10. So a branch's password never opens that name.

## What it costs

- A superuser's member inherits the grants, so it reads a table that took `SET ROLE` at the source. Its row security is unchanged.
- A former superuser that only has grants cannot alter other roles' tables, nor write to those that are made later. That is an error, and never another answer.
- A source's own `app` cannot migrate what it could not in production.
- `pg_has_role` is true of every role for a superuser, and afterwards only of its memberships. More memberships would reach its members, and a replaced function
  would not reach JIT-compiled code, so the answer would depend on the plan's cost. This difference stays.
- An import starts its Postgres once more for each database.
