# An acceptor that was removed and rejoined voided a restored cluster

**Found by** a model's review of the fix for [an acceptor that joined after a backup](later-acceptor-voided-a-restored-cluster.md). Release 0.2 has it too.

**Seen.** An acceptor was removed before a cold backup, and rejoined with its directory after it. When it started beside the restored cluster, all three restored acceptors gave up their disks.

**Cause.** Its object, its mark in the catalog and its marks on peers all outlive `silt node remove`. So the backup knew a disk of which it had no copy.

**Fix.** A removal retires the disk, by raising its mark in the catalog as far as it goes. If it comes back, it is set aside in `given-up`, and the node rejoins as a new member, which no earlier backup knows.

Some disks must not be retired: if the catalog's witnesses have not been heard or it has ever accepted a loss, since a rescue may need WAL that it does not know of, and if
[a fork of a rescued branch waits for the disk](removal-retired-the-last-disks.md). With those the fault still showed. Now the catalog records such a removal under a random number. If the disk comes back,
it [enrols anew](../enrolled-disks.md) under that number, and from then on neither its earlier object nor a mark from before proves that it belongs. A restore of the whole cluster undoes the new object,
so the disk is given up before it shows a mark. The loss of the catalog alone does not, so the disk keeps its WAL.

| Not chosen | Why not |
|---|---|
| Delete the object and the mark | The peers' marks remain, on which they would deal with it before a controller had judged it |
| Retire spared disks at `silt catalog release`, and until then let them in only for a rescue | An old catalog cannot know whether a rescue needs the disk, and one that was let in could still void a restore |
| Enrol anew at every start | Acceptors that keep their disks while the catalog and object storage go back would all give them up |

**Wrong guess.** It seemed enough that a rejoined disk counts no peer as an acquaintance. But it showed its marks to any peer that said that it knew the disk, without asking that rule again. The test's start without a controller found this.

**Cost.** A retired disk that rejoins counts as a disk given up, and leaves that directory to delete. Each start of an acceptor makes one more call to a controller, which nothing waits for.
A disk that has enrolled anew cannot start on its peers' word alone: it needs a controller or object storage.

**Left open.** A disk that a controller of 0.2 or 0.3 removed without retiring it has no such record. Nor does a disk learn of its removal if it runs beside its peers without ever reaching a controller, or, unless it was retired, object storage.

**Tests.** In `log::undone`: `a_disk_that_was_removed_before_the_backup_and_rejoined_spoils_no_restore`, `a_removed_disk_that_rejoined_with_its_wal_spoils_no_restore`
and `a_removed_disk_that_rejoined_is_kept_by_a_catalog_from_before_that`.
