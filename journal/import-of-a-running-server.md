# Importing a running server without a copy

An import of a running server [needed room for all of it](import-in-pieces.md). For 2 TB that is a disk which the operator's machine does not have.

## Where the pages wait

A base backup is one stream, and its pages are torn until Postgres has replayed the WAL that came with it. So the large files go to the
cluster as they pass, Postgres recovers sparse files in their place, and what it wrote must then replace what was sent. Only the last option was built.

| Option | Why not, or why |
|---|---|
| Let ingest replay the backup's WAL | That WAL may have another segment size, timeline or `wal_level`, and the roles still need a Postgres. |
| A second run of the image, over the first (as at `f173feb`) | Every read of the tenant visits two runs for good, the torn pages stay stored, and residency, freeing and scrubs all assume one run. |
| Read each changed part back, and send it again | A scattered update touches every part, so a busy source crosses the operator's link three times. |
| **A piece names ranges of stashed pages, and the controller copies them** | Only changed pages are sent again. An unchanged layer is listed, not copied. The image is what a directory's is, so no reader changed. |

The cost: for a busy source the controllers compress everything twice, and object storage holds both until the end. The source is done with by then.

## Which pages Postgres needs

With `full_page_writes`, the first record for a page after the redo point holds all of it. The command reads the WAL first, and fetches back the exceptions:
a first record without an image, the end of a relation that is truncated, and a database that is copied as files.

`f173feb` then found the catalogs by reading `pg_class` itself. A source that lies there could hide a catalog from the sanitizer. So recovery is now a step of its own, which
opens no database, and its result is a stopped directory like any other. The watched placeholders that guard such a directory then guard this one, and the sanitizer needs no new argument.
Recovery must not open even `template1`: an index scan that finds a hole where a catalog's row should be marks the index entry dead.

Three checks read tables' pages after Postgres has gone: visibility maps, stray segments and checksums. Fetching for those would have read everything back. So each page leaves a note of one byte as it passes.

## Getting a stream out of `pg_basebackup`

| Option | Why not |
|---|---|
| its standard output | refused with tablespaces, and with streamed WAL, without which the server may remove WAL that the backup needs |
| speaking the replication protocol | loses libpq's password files, services and TLS settings |
| `BASE_BACKUP` through `psql` | it joins the messages without their lengths |

So its archives are named pipes. It insists on an empty directory, and the pipes must appear between that check and its first write. Its standard error is a full pipe until then.

It streams the WAL in a child that outlives it when it is killed, and keeps its slot. A shell in their process group kills both when our end of a pipe closes.

## Wrong guesses

- We took a tar archive to hold what plain files do. Postgres 15 leaves its in-place tablespaces out, without a word. A trial of 64 GiB found that when recovery panicked. Such a server, which only a developer's option or an export makes, is still copied whole.
- We expected a table that is only read during the backup to stay in the stash. With checksums, each hint bit puts its page into the WAL, so recovery writes all of it locally.
- We expected a hole where recovery needs a page to pass in silence. Sometimes Postgres panics, so the check of how far it replayed is tested on a quiet source.
