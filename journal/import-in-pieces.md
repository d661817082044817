# Importing in pieces, and without a whole copy

An [import](import.md) copied its source, and sent one stream through one controller, which compressed a layer and then
waited for its put. 3.3 GB took 35 s. For 2 TB that means six hours and 2 TB of disk, and any failure began it again.

## Pieces

The image is cut into ranges of keys, of 16 to 256 MiB. Each is a request to any controller, which puts its layers and then a list of them.
A last request joins the lists into the one manifest that an image always had, so page servers did not change.

- **The lists are objects, and not catalog rows.** 2 TB has 8,000 pieces. A conditional put settles which of two sendings counts, and whatever deletes the image deletes them.
- **Controllers still compress.** The client could make layers, and send a third of the bytes. But page servers would then parse what another release's client wrote.
  Direct puts would also need the bucket's keys on the importing machine.
- **A resume never asks the source for pages of another moment.** Two recoveries and sanitizings of even one backup differ, so pieces belong to one prepared copy. Its fingerprint and
  the import's id are stored together, and a new copy gets a new id. The copy is synced first, since a power loss can take a file's pages and leave its times.

The cost: an abandoned import holds its objects for a day, where it was ten minutes, and its copy stays on the importing machine.

## No copy of a directory's large files

Postgres must run on the copy, but it seldom needs users' tables. Which files are those? Only the catalogs can say, a rewritten catalog has a file number like any table's,
and the source may lie.

| Option | Why not |
|---|---|
| links to the source, read-only | Postgres opens every relation for writing, and the source's code could read outside the copy |
| an overlay mount, FUSE or reflinks | they need privileges or a certain file system |
| holes, and then asking `pg_class` whether any was a catalog's | a catalog with holes gives the answer |
| a file lease that fills a hole when it is opened | recovery opens every file, and a lease breaks by itself after 45 s |
| **holes that inotify watches** | chosen |

None of the others was built. If Postgres read, wrote, moved and deleted no hole, it ran just as on a whole copy, so the sanitizer needs no new argument. Otherwise the attempt is
void, and the next copies those files. A directory that needs recovery thus takes two attempts, and none takes more than six.

The other pages go from the source into the upload. Each file's inode, size and times are compared with the first listing before and after a piece reads it, and a piece
ends only after that. `pg_checksums` would have read the holes, on one core, so the checksums are now ours.

A running server needed a whole copy at first. [It no longer does](import-of-a-running-server.md).

## Roofline

A client with 10 Gbit/s sends 1,250 MB/s of pages, which is 27 minutes for 2 TB. Sixteen streams at the old stream's 160 MiB/s would be twice that, so the limit should be that link or the source's disk.
A controller holds one layer of 16 MiB for each of at most 16 pieces, and the client about 4 MiB for each stream.

## Measured

A source of 726 MiB, which is stored in 340, went into the cluster of `scripts/far.sh`: TLS, three controllers, and S3 20 ms away. These are development builds,
one run each, at a load average of 80 on 32 cores. **No release build was timed on an idle machine, so 500 MB/s is not shown.**

| | Before | After |
|---|---|---|
| upload from a server's copy, which only the pieces change | 6.7 s, 113 MB/s | 2.9 s, 266 MB/s |
| upload from a directory | 7.2 s, 106 MB/s | 2.7 s, 286 MB/s |
| copied of that directory, with its 256 MiB of WAL | 982 MiB | 278 MiB |
| the whole command, for the server and the directory | 16.5 and 15.7 s | 11.4 and 10.9 s |
| the largest controller's peak memory | 204 MiB | 360 MiB |

About 7 s of each run go to recovery, checks and sanitizing.
