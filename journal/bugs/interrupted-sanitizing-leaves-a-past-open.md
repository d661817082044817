# An interrupted sanitizing left a past open

**Seen.** A tenant that passed for sanitized had a way to a superuser, which an operator had made. `silt tenant sanitize` removed it and
was killed. The next run found nothing, and a read-only URL from before still opened. So did the past of a fork that was made just after
the removal, of a branch whose way the command could only name, and of one in which it disabled an extension's event trigger.

**Cause.** The command moved a branch's mark only if that same run had reported a change to that same branch.

**Fix.** Each removal leaves a label in `pg_shseclabel`, in its own transaction, and so does each way that is only named. The label decides
whether the mark moves, and goes once it has. Disabled event triggers are now reported. To take every interrupted run for a change
would [close a sound tenant's past](sanitizing-closed-a-sound-past.md).

**The fix's own bug.** A session that had used the way could delete the label during the run, and the past stayed open. What the run itself
has removed now counts too. If that run is also cut short, [the past stays open](superuser-hides-a-way.md).

**Tests.** `a_later_run_that_is_cut_short_and_repeated_closes_the_past`, and the five after it.

**Cost.** The label goes a moment after the mark has moved. If a run is killed or a fork is made within that moment, the next run closes a
past that was sound.

**Held** against `app` writing the label: directly, through a view, or with `SECURITY LABEL`.
