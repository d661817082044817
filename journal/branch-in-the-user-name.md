# A URL names its branch in the user name

One gateway port serves every branch, so something in a Postgres URL must say which. It has to work
with any client, as it is.

| Carrier | Fails when |
|---|---|
| Host name, by TLS SNI | there is no wildcard DNS, as on a laptop, or no TLS |
| `options=` parameter | a driver drops it, or a tool sets `PGOPTIONS` itself, as `pg_regress` does |
| Database name | a client connects to a second database, as `\connect` and `pg_amcheck` do |
| A port for each branch | there are 100,000 branches |
| User name | a client changes user, and must then keep the suffix |

The user name fails most rarely, so it is `role.tenant.branch`, followed by `~position` for a
read-only view. None of the others was built.

## Read-only views

At first a read-only URL had the branch's password, so its holder could write by deleting the
position from the user name. Now the timeline and the position go into the keyed hash that gives the
password. That stores nothing and adds no step to a login. The price is that one such URL cannot be
voided alone, which would take a catalog row for each; that was not built.

The timeline is there because a reset or a restore reuses positions: without it, an old URL would
open another history's data.

## Roles that a tenant makes

Postgres could check such a role's own password, but only after the compute has started, so any
stranger could wake computes. Instead the branch's password opens every role but a superuser, and a
role's own password is not used.

The first idea for "but a superuser" was to read `is_superuser` in the backend's greeting. That is
not enough: `options=-c role=app`, or `ALTER DATABASE ... SET role`, starts a superuser's session
with `is_superuser` off, and `SET ROLE NONE` turns it on again. The gateway therefore asks in a
session of its own that overrides both. The two built-in roles skip this.

Later, [roles got their own passwords](passwords-of-roles.md), and `options` and the TLS server name became
further ways to name a branch.
