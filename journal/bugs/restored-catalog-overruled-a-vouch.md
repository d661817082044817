# A restored catalog let a disk count that a vouch had outdated

**Found by** a model's outside test of the operator's tools. It is a hole in [an earlier fix](old-disk-counted-after-a-vouch-elsewhere.md).

**Seen.** An acceptor moved, and was vouched for. After a restore of the catalog it started at home, logged that a later copy had been vouched for, and voted. A commit was lost.

**Cause.** Either the catalog or object storage could rule a vouch out, though only object storage never goes back. And the proof in object storage led to a mere warning.

**Fix.** That proof gives the disk up. The catalog may answer first, so a controller copies all vouches into any catalog that it opens.

| Not chosen | Why |
|---|---|
| Let only object storage rule a vouch out | a restart beside a dead peer would wait through its outages |
| Copy the vouches when a loss is accepted | an old copy can pass for current while its witnesses are silent |

**Cost.** A controller's start lists `acceptor-disks/`, and reads one object for each disk that was ever vouched for.

**Test.** `disks::an_old_catalog_knows_of_a_later_vouch` in the controller.
