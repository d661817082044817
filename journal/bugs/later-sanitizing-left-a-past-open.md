# A later sanitizing left part of the past open

**Seen.** A tenant that passed for sanitized had a way to a superuser, which an operator had made, and its `main` was restored.
`silt tenant sanitize` removed the way and [closed the past](sanitized-past.md) to read-only URLs. But a fork from before the restore had
the way again, and so had an undeleted branch.

**Cause.** The command moves the mark of each branch's present timeline. A fork took its mark from the ancestor that holds its position,
and a deleted branch kept its own.

**Fix.** A fork or restore inherits a mark only if the branch's own timeline has the position as sanitized too. A run that changes a branch
which passed for sanitized first takes the marks of the tenant's deleted branches away.

**Test.** `a_later_run_closes_the_past_from_before_a_restore_too`.

**Cost.** After such a run, an undeleted branch needs `silt tenant sanitize --branch`, even if it is sound.
