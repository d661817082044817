# Acceptors' disks enrol in object storage

**Problem.** A catalog that lacks a used disk has two meanings. After a restore of the whole cluster the disk [must count for nothing](bugs/later-acceptor-voided-a-restored-cluster.md).
After the loss of the catalog alone, it may have the only copy of saved commits.

| Option | Verdict |
|---|---|
| Refuse every used disk that the catalog lacks | Loses the WAL after an old catalog is accepted. It is the simulation's planted bug `catalog-alone-judges-disks` |
| The disk stores the raise that registered it, and accepted losses cover raises | Not built. Editions come again after a restore, so a later loss would cover an undone disk. The catalog also forgets settled raises |
| Count a peer's marks only once a controller has judged it | Not built. Acceptors that restart without a controller could no longer expose or hear each other |
| An object for each disk | Chosen. Object storage goes back in the one case and not in the other, in any order of restores and losses, and an acceptor can ask it without a controller |

While neither answers, a disk deals only with peers that hold a mark of it. A single word from any peer would not do: two later acceptors vouch for each other.

A disk that was removed and rejoins [enrols a second time](bugs/rejoined-acceptor-voided-a-restored-cluster.md), since a backup from between the two knows it and has no copy of it.

Release 0.2 ignores the object and the file, so they need no cluster version.

## What it cannot tell

- A disk that never enrolled, such as one that last ran 0.2, is judged by its node's name. If the backup had another disk of that name, which the operator did not put back, and its catalog
  had once accepted a loss, the undone disk is let in.
- An acceptor that still runs 0.2 asks nobody.
- A disk that the backup has, but that was not put back, or whose process ran through the restore, is not judged. The others then are old copies beside it.
