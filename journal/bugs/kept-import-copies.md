# An import deleted the wrong directories, and kept passwords

Three faults came with [resuming](../import-in-pieces.md).

| Fault | Fix | Not chosen |
|---|---|---|
| Any of the user's directories that began with `silt-import.` and was a day old was deleted, as `mktemp -d silt-import.XXXXXX` makes them. It could be the source | Only a name that the command itself would give, with the user's id and a checksum | A marker file: a kill before it is written would leave the directory for good |
| A resume while the source was down, unmounted or refusing the password deleted the copy and all pieces | That fails as unavailable, which keeps both | Resuming unchecked: the URL may lead to another server by now |
| The kept copy had passwords in clear, in `pg_wal` and in `pg_stat/pg_stat_statements.stat` | Only the directories that an image reads are kept | A list of what to delete: any extension can add a file |

**Cost.** Postgres cannot start on a kept copy. If an image comes to read another directory that is not kept, its fingerprint differs and a resume starts afresh.

**Tests.** `a_directory_that_the_user_named_alike_stays` and `a_kept_copy_has_no_password_and_outlasts_a_source_that_is_away`.
