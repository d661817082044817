# A table that is dropped after a restore is never freed

**Open. Found by** a model's outside test of layers.

**Seen.** An imported table of 100 MiB was dropped after a restore, with no history kept and the keeper purged. No cleanup freed it.

**Cause.** A restore, an undelete or a rescue moves the branch to a child timeline, which pins all that its parent had at the fork. Only the first timeline's own erasures [free an import](../freeing-imports.md).

**Tried.** No fix. It is more than passing the child's erasures on, because the restore's LSN is still readable: the child's pin lets anybody fork or read there, also after the child's own history has aged. A fix needs all of these:

1. A transaction that finds the child's pin to be the only one on a finished parent, and closes that LSN to new forks, reads, resets and rescues.
2. In the parent's manifest, the child's id and the LSN of the child from which the keys are gone. A server with an old view of the child, or a fork that a restored catalog allows, must be refused and not told that a page is absent. An image has that check, and a timeline has not.
3. The child keeps those erasures for good, and passes them through a chain of restores.

**Test.** [A script](../../scripts/open-bugs/dropped_table_is_never_freed_after_a_restore.py), which is expected to fail.
