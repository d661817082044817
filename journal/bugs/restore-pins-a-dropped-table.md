# A table that is dropped after a restore is never freed

**Open. Found by** a model's outside test of layers.

**Seen.** An imported table of 100 MiB was dropped after a restore, with no history kept and the keeper purged. No cleanup freed it.

**Cause.** A restore, an undelete or a rescue moves the branch to a child timeline, which pins all that its parent had at the fork. Only the first timeline's own erasures [free an import](../freeing-imports.md).

**Tried.** No fix.

**Test.** [A script](../../scripts/open-bugs/dropped_table_is_never_freed_after_a_restore.py), which is expected to fail.
