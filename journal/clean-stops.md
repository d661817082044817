# What a clean stop saves, and who saves it

**Problem.** [An idle stop lost what only Postgres's files hold](bugs/idle-stop-emptied-unlogged-tables.md): unlogged relations, and how far
each sequence has really got. A crash must still empty those relations, also in the middle of a save.

## Who writes the pages

| Option | Verdict |
|---|---|
| Postgres, through `log_newpage_range` before its shutdown | A prototype saved 57 MB in 0.47 s. But it needs a session in every database, and locks that a prepared transaction may hold. It logs whole relations, and vacuum can change a page afterwards |
| The library, as it evicts a page | It would lift the scratch's limit on changes, but means inserting WAL from inside a buffer's write. Not built |
| A file on the host, as for statistics | No fork, export or other host would see it |
| **The host, after the shutdown checkpoint** | Chosen. Nothing changes any more, and the scratch's tables say exactly which pages did. It uses no symbol of Postgres's: the library lists pages from `atexit` |

## What makes them count

The first design had one marker, "unlogged data is valid", which counts while it is the last record. That is not enough. Save table A, start, crash,
write only table B, and stop: the new marker would bring A's old rows back. Erasing every unlogged relation after a crash would need a scan of all
relations, by a start or by every shard. So each saved relation carries an epoch, which a crash changes. It is stored beside the relation's sizes, so
a listing has it with no further read, and an untouched relation costs a stop nothing.

## Traps

- **GiST's fake LSNs.** Keeping the counter in `pg_control` does not work: a spare reads that file before it has a branch, and Postgres resets the counter
  after a start from a backup label. So saved pages get the LSNs of a new index. Without that, an insert after the restart never returned.
- **`XLOG_FPI` would not do.** Its replay stamps the page with the record's LSN, and ingest takes a lone BRIN image for part of a copied database.
- **Eviction compares with storage's page**, which after a crash is a stale one. "Unchanged" then sent the next read to the init fork, whose pages a reset file
  inherits. Never evicting unlogged pages would be simpler, but a scan that sets hints on a saved table larger than the scratch would then fill it.
- **A sequence is saved without `log_cnt`**, or the first 32 values after a start would need no WAL, and a crash would repeat them.
- **The start's checkpoint must be saved before any client comes**, since a change to unlogged rows waits for no WAL. That wait runs beside Postgres's start.
- **A stop that arrives during such a start** lets it finish, and then saves. Giving up would be a crash. That alone was not enough: a test with a stop
  20 ms into the start lost the rows, because the controller kills a compute whose start it hears has failed. The host now answers only once the stop is over.
- **Stops now take long, and starts can destroy something.** [Several places](bugs/slow-stops-and-failed-starts.md) had relied on neither.

## Cost

A start reads one more key, together with the others. A stop waits for a quorum once for the shutdown checkpoint and the saved pages together, as it did for
the checkpoint alone. The checks before an idle stop are made only where there are unlogged relations. Pages are compressed with LZ4. One that only gained
hint bits is saved once more.

## Left as it was

Free-space maps of logged relations, and empty pages at a file's end, change no answer, and saving them would cost every stop. `ALTER SYSTEM` and replication slots
belong to a compute by design. OIDs were already exact, from the shutdown checkpoint. A read-only URL has the saved pages, but a standby's planner refuses unlogged tables.
An import [stores them in the same way](bugs/import-dropped-unlogged-rows.md).
