# Snapshots of the catalog

**Problem.** Nothing backed up the catalog, and without it no tenant can be reached. The runbook left that to the operator, with `etcdctl snapshot restore`, which etcd 3.6 no longer has.

**Choice.** The leading controller reads every row at one moment, and puts them in object storage as one compressed object with a checksum. A restore writes them back through ordinary transactions.
So one format serves both stores, moves a catalog from one to the other, and does not depend on etcd's version. Copies of etcd's or redb's files would have needed a tool for each,
and etcd's holds other clusters' keys too. A log of changes would lose less, but a change would wait for one more put, and a restore would need every piece intact.

- **Idle.** The clock's row changes every two seconds, so a comparison of contents would never match. The edition does not move, so it decides: a listing and one read every five minutes.
- **Old catalogs.** A snapshot is put only if the rollback guard passes the catalog after it was read. Editions order snapshots, not clocks. An old catalog that an operator accepts does
  take snapshots, so each name has the last lost edition, and the last two of each such history stay.
- **Secrets.** The first plan was to encrypt with a key from the controllers' secrets. But rows hold only salts and ids of tokens, and whoever reads the bucket reads every tenant's pages already.
  Encryption would have added a way to lose the backup.
- **A restore puts no edition.** If it did, a restore into a wrong, empty namespace would get the live catalog refused.
- **A refused start.** A controller that is restarted on a lost catalog writes three rows before it is refused. A restore takes those for empty, or it could hardly ever run under systemd.

**Measured** with 380,000 rows of 114 MB (31 MB compressed, of made-up rows), in a debug build, on 32 cores at a load of about 70 from other work. One client forked and deleted in a loop,
and snapshots ran one after another. Semicolons divide runs. So on a starved etcd a snapshot still slows requests; a quiet machine was not at hand.

| | Embedded | Three members of etcd 3.4.23 |
|---|---|---|
| A restore | 33 s, after one that was killed | 39 s; 22 s; 47 s after one that was killed |
| Fork with no snapshot, median and worst | 20 and 114 ms | 40 and 496 ms; 43 and 568 ms |
| Fork during snapshots | 20 and 148 ms | 62 and 1,967 ms; 59 and 768 ms |
| A snapshot | under 2 s | over 20 s; 12 and 21 s |

**What failed.** On etcd, the first version read pages of 5,000 rows from a range that reached to the last key. A fork then timed out after 3 s: etcd walks a whole range to count it, whatever the limit.
Each page now has 1,000 rows, and asks only for the prefix that the last page's keys shared. In a model with 900 pages, that walks each key fewer than 20 times, instead of 450.

**Not tried.** etcd 3.5 and 3.6 were not at hand. The code makes only the range and transaction calls that controllers make anyway.
