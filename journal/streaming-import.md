# An import without a copy

An import [recovered a private copy](import.md) and sent it in one request. For 2 TB that is a 2 TB disk on an
operator's machine, and a night lost to one dropped connection. The options below were weighed on paper; only the chosen
ones were built.

## Recovering what is not there

Postgres must still replay the backup's WAL and change the catalogs. But with `full_page_writes` it hardly ever *reads* a
table's page: the first record after the redo point holds all of it. So large relations go straight to the cluster, and
Postgres gets sparse files. Whatever is not zero in them afterwards becomes a second run of the image, over the first.

"Hardly ever" is the work. The command reads the WAL before Postgres does, and first brings back:

| What | Why |
|---|---|
| a page whose first record has no image | setting all-visible without checksums, a hash bucket's lock, or `full_page_writes = off` |
| a relation from where it is truncated | afterwards a page of zeros would be taken for "unchanged", and old rows would return |
| a database that `FILE_COPY` copies | recovery would copy the holes, and say nothing |
| catalogs that `VACUUM FULL` has renumbered | found in the relation map and `pg_class`, before recovery and again after it |

Leaving out each of the four in turn made the test fail. We had expected Postgres to stop at a missing page, as it does on a
standby. In crash recovery it passed over the record, and the import succeeded with old rows. So the command now also checks that
Postgres replayed no further than the command itself has read.

Rewriting the changed parts would have kept the image to one run. But a random update touches every part of 16 MiB, so a
busy source would have been sent three times. Replaying with our own redo would have needed no sparse files, but the roles
still need a Postgres.

## Getting a stream out of pg_basebackup

| Option | Why not |
|---|---|
| its standard output | refused with tablespaces, and with streaming WAL, without which the server may remove WAL that the backup needs |
| speaking the replication protocol | loses libpq's password files, services and TLS settings |
| plain files, with holes punched behind it | no backpressure without stopping the process, and every byte goes through the disk |
| `pg_read_binary_file` | could resume without reading again, but needs a superuser |

So its tar archives are named pipes. It insists on an empty directory, and the pipes must appear between that check and its
first write. Its standard error is a full pipe until then, so it waits at its first message. If it is first all the same,
the archive is a plain file, which costs room and nothing else.

## Resuming

A base backup cannot go on from an offset, and a second one is of another moment. So a part is named by a digest of its keys
and pages, and the last request lists the parts that make the image. A second attempt reads everything and sends what the
cluster lacks. No state is kept on the operator's machine, and a changed source cannot make a wrong image.
