# After a restore of the catalog, a purged branch opened as of its fork

**Found by** reading, and then shown by a tester's script.

**Seen.** A branch took a commit, and the catalog was backed up before any upload of it. The branch was purged, and its tombstones expired a day later. Once that backup was restored,
the branch took connections and writes, without the commit. The same happened to a branch that had been deleted or reset, once its undelete window was over. After a reset, clients still use that URL.

**Cause.** A quorum of acceptors that knows nothing of a timeline also describes one that no writer has reached. The search told the two apart only by uploads, in the catalog or in object storage, and a reclaim deletes the latter.

**Fix.** The catalog records that a timeline's first members were stored, and only a reclaim deletes that object. If it is gone and the acceptors know nothing, the branch's WAL counts as not found,
as it does for one with uploads. An operator deletes the branch.

**Cost.** After a restore, one more read of object storage for each timeline that its acceptors do not know. If such a timeline has a seat on a replaced disk, healing ends only once its branch is deleted, and `silt rescue` does not list it.

**Left open.** A backup from before the branch's first writer, or from the moment in which that started, has no such record. That branch opens as of its fork, which is how the backup has it.

**Test.** `control_plane::purged_forks::a_purged_branch_that_had_no_upload_does_not_open_empty_and_holds_up_no_drain`.
