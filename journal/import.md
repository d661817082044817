# Importing someone else's Postgres

## Where the foreign directory is opened

A base backup needs recovery, and every import needs Silt's roles, so some Postgres has to run on it.
Its catalogs can make that Postgres run any code. We run it in the command, on the operator's own
machine, in single-user mode (no socket, no event triggers). A controller only sees sorted keys.

The other way was to upload the files and let ingest replay the backup's log, which needs no local
copy. But that log may have another segment size, timeline or `wal_level`, the pages are torn until
it has been replayed, and the roles would still need a Postgres. Not built. The cost of our choice was
local disk for one copy, until [the large relations went past it](streaming-import.md).

A 1,370 MiB pgbench database, under a four-client load, was imported to four shards in 4.1 s and
exported in 4.0 s (development build, memory-backed disks, a busy machine). The largest process of
the import took 103 MB and the export 44 MB; the controller peaked at 140 MB.

## Who owns the tables

Most databases are owned by `postgres`, and a pull-request run must alter them as `app`.

- Granting `postgres` to `app` makes it a superuser by `SET ROLE`.
- Demoting `postgres` does not help: it owns the catalogs, and could grant itself `pg_read_file`.
- Giving everything to `app` works, but changes every owner in a dump.

So the first superuser is renamed, and an ordinary role takes its name and its user objects. A dump
of the import equals a dump of the source, which the test checks.

In version 15, `CREATEROLE` can grant itself `pg_execute_server_program`. Only a superuser may grant
a role that is a superuser, so the three such roles are marked as superusers. They cannot log in.

## A wrong guess

A prepared transaction holds its locks through recovery, so a change of owner can wait for ever. We
caught the lock timeout in PL/pgSQL, and Postgres still exited: `exit_on_error`, which we need in
single-user mode, makes an error fatal before any handler sees it. It is now off inside that block.

## No half tenant

The image is written under a lease in the catalog, and the transaction that makes the tenant deletes
the lease. Whoever gives up marks the lease first and deletes objects after, so a tenant can never be
made of an image that is being deleted, even when the outcome of a commit is unknown. An export holds
its position by the same kind of lease.
