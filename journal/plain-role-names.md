# Where a login names its branch

**Problem.** The user had to be `role.tenant.branch`, so `createdb -O $PGUSER` failed. And `inet_client_addr()` was null, which failed audit columns.

`options` carries `silt.branch`. Postgres accepts any setting with a dot, so the gateway need not rewrite the text. It outranks the user name, so a role can have a dot.
The server name comes last, so that no existing URL changes its meaning. It is `tenant--branch` in one label, since a wildcard certificate would not cover `branch.tenant`.

The client's address comes from the library's `accept`. Writing it into `Port` at authentication would need another offset for each version.
`pg_hba.conf` therefore trusts such addresses. Postgres still has no listening socket.
