# Healing never ended after a restored catalog brought back purged timelines

**Found by** the outside check of the promises, once, with seed 204.

**Seen.** An acceptor's disk was emptied and healed. Then every node was killed, and the catalog was restored from a snapshot from before that loss.
Twelve timelines stayed "on other disks" for two minutes, until the check gave up, and another acceptor asked for `silt node vouch`. Their moves failed with
"the timeline has been deleted" or "the WAL … is not found".

**Reproduced** by a script of that sequence. Five branches took commits throughout. Twelve forks were in the snapshot, and were purged after it:
six before the disk was lost, three while its acceptor was down, and three after the healing.

| Run | Left on other disks after 30 s | Their error | A vouch is advised | Acknowledged commits missing |
|---|---|---|---|---|
| the sequence | 9 | "has been deleted" | no | 0 of 394 |
| with a reboot of a second acceptor after the healing | 9 | "is not found" | yes | 0 of 395 |

**No live branch's WAL was out of reach.** The nine were the forks that had been purged before the healing reached them. Every live timeline had moved,
and its acceptors told the restored catalog so. The three forks that were purged later had moved too.

**Cause.** The lost catalog moves no timeline that it has purged, so their tombstones still named the lost disk. The restored catalog has these branches again.

1. It tried to move them, but a hand-over fails on a tombstone. Ordinarily a reclaim then removes the row, but here the branch has a name, so none came.
2. An acceptor that has rebooted since the loss never hears the lost disk, and so is suspect for every membership that has it. The tombstones then had no quorum,
   so their membership could not be verified, and `silt status` advised a vouch that no live branch needed. Deleting such a branch failed too.

The original run's logs are gone, so it is not known why its second acceptor was suspect. That round reboots nothing. A machine that stalls begins a suspect epoch too.

**Fix.** A hand-over that finds a tombstone gives that to a majority of the successors, and the move then ends as any other. To verify a deleted timeline's membership,
a majority only has to answer, suspect or not: it has no commit that an old disk could lose.

| Considered, and not built | Why not |
|---|---|
| Only take the timeline out of the acceptors' index | Its tombstones would stay on the old members, and its deletion would wait for a quorum of them |
| Delete the branch | The restore promises to undo later changes, and a branch whose objects are still there can be forked at a past LSN |
| Move it on the word of a single tombstone | With most members on other disks, that would give seats to disks that may be stand-ins |

**Cost.** None for a timeline that is not deleted.

**Left.** If most of such a timeline's disks were replaced, or [its tombstones have expired](purged-branch-opened-as-of-its-fork.md), it still waits for an operator to rescue or delete its branch.

**Test.** `log::purged::healing_ends_although_an_old_catalog_has_purged_branches_on_a_lost_disk`.
