# A rotation that was cut short left the old sessions running

**Showed** when the client of `rotate-password` hung up: the password had changed, and sessions of the old one still committed.

**Cause.** Only the request stopped the computes, after its commit.

**Fix.** The same transaction lists the branch's computes and queues a task that stops those, and no later ones. So that the
list is whole, a new read-only compute rewrites the branch's row.

**Cost.** A new kind of task in the catalog. Starts of read-only computes on one branch can conflict, and are then tried again.

**Test.** `a_task_finishes_a_rotation_that_was_cut_short_and_spares_later_computes`; the planted bug is `rotation-leaves-no-task`.
