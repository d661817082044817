# Where an imported server's settings go

An import of files [dropped the server's configuration](bugs/import-forgot-the-servers-settings.md). A compute has no file of a tenant's to put it in.

## Where to store them

| Option | Verdict |
|---|---|
| A list in the tenant's catalog row, given to each compute | needs a cluster version, and a half-started spare would have to reload. An export would lack it |
| `ALTER DATABASE SET` in each database | a test suite's `createdb` gets the host's time zone again |
| `ALTER ROLE ALL SET` | **chosen.** It has the rank of a configuration file, holds in later databases, and forks, restores and exports have it with no new format |

It outranks what an operator sets on a host, and `pg_dumpall` does not write it. The time zone, the date style and the text search
configuration are always stored, since a host's defaults differ from Postgres's own. A copy over SQL has one database, and goes on using `ALTER DATABASE`.

## How to read them

| Source | Tried or considered | Chosen |
|---|---|---|
| running | `pg_settings` shows the role's and the database's values in place of the server's, and `pg_file_settings` takes a superuser and lacks the command line | `SHOW` over the replication connection that the backup needs anyway. Postgres applies no stored settings to that |
| stopped | `postgres -C` must run as another user than root, who may not be able to read the files, and cannot list custom settings | a parser of about 100 lines, and `postmaster.opts` for the command line and the file's place |

A base backup of a Debian server has no `postgresql.conf`. A warning would leave the wrong sums in place, so that import stops until it is
given `--config-file` or `--partial`.

## Custom settings

Views and policies read `app.region` and the like, so they decide answers. Every role of the source can read one, unless a preloaded library hides it,
so those with such a library's prefix are dropped. A masked copy goes to people who may not read production, and gets none.

No view lists custom settings for a role that is no superuser. A copy over SQL looks for the constants that the schema passes to `current_setting`.
One that only an application's own queries read is missed.

## What followed

A standby refuses serializable transactions, and a read-only URL is a standby. So keeping that default would have broken every such URL, and `silt diff`.
The preloaded library lowers it to repeatable read there. That is sound only because nothing changes on such a compute.
