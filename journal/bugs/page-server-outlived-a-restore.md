# A page server outlived a restore of the whole cluster

**Found by** a model's reading of the code.

**The fault.** A restore from a backup gives the same LSNs other WAL. A page server that was paused through it kept manifests and memtables of the undone WAL, and took them for the new.

**Cause.** It forgot manifests only when it saw that no controller answered, which a paused one does not see. Open timelines it never forgot.

**Fix.** Each run puts its id in `page-servers/<name>`, and a restore brings back an earlier run's. After a pause of two seconds, and while no controller answers, the server reads
that object, and exits if it differs. New connections wait for the look after a pause, for a second at most.

**Considered, and not built.** To drop timelines when the controllers' runs change, as hosts check their caches: an ordinary restart looks the same, and undone WAL looks like a last copy.

**Cost.** One put at each start, and four small reads a second while no controller answers.

**What is left.** A backup that was taken during this same run, or that has no such object, tells nothing. A missing object may as well mean that the store has lost some, and then the
server's memory may be needed. While object storage is silent the server answers, since reads must outlast that. So every node must still be stopped for a restore.

**Test.** `a_page_server_that_is_paused_through_a_restore_ends_before_it_answers`.

A further, partial fix was [built, but not released](../unreleased-storage-fixes.md).
