# An import left ways to a superuser

**Seen.** A fork's ordinary URL became a superuser, and got a shell, through: a source with the roles `admin` and `app`; a closed
template; `template0`; `ALTER EXTENSION ADD`; and a table that a prepared transaction had locked.

**Cause.** The import skipped whatever looked like an export, was closed, was locked, or was said to be an extension's, and never
looked at its result. Our first fix had only added cases.

**Fix.** Nothing is skipped, and nothing that the source says is believed. A new cluster with the same extensions shows what is
genuine (`image/reference.rs`). Built-in objects are compared by `COPY`, which calls no function. Then the source's overloads
leave `pg_catalog`, its objects change owners, and `examine.sql` refuses a result that still has a way.
`silt tenant sanitize` runs the same code on every branch, and a branch that fails does not stop the others.
The first version of this fix still believed low OIDs, built-in views, one of which hosts read as a superuser, and the built-in roles.

**Tests.** `security/hostile_imports.rs`. Two older tests changed: one had a prepared transaction on a superuser's table, which is
now refused, and one attacked through a cast, which is now dropped.

**Cost.** An import and a sanitizing run `initdb`. Casts between built-in types by a function are dropped.
[Some sources are refused](../../docs/import-export.md#privileges-and-secrets) until they are changed.
