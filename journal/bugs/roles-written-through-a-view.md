# Any tenant could write its roles through a view

**Seen.** In a new tenant, `app` granted itself `pg_write_all_data` and updated `pg_group`. That gave a role of its own the OID of
`pg_execute_server_program`.

**Cause.** Postgres denies that role the catalogs, but not the views of them, which write with their owner's rights.

**Fix.** The role is marked as a superuser, like the three that reach the server's files, so `CREATEROLE` cannot grant it.
The cluster's row has the revision of its empty image, and an older one is replaced. Older tenants ask for `silt tenant sanitize`.

**Tests.** `a_new_tenant_cannot_write_its_roles_through_a_view`, `sanitizing_mends_what_earlier_imports_passed_over`,
`new_tenants_do_not_fork_from_the_image_of_an_earlier_release`.

**Cost.** No ordinary role can have `pg_write_all_data`. The cluster's row has a new field, and a tenant's a new value.
