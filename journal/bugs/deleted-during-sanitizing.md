# A branch that was deleted during sanitizing came back open

**Seen.** A branch with a way to a superuser was deleted before or during its turn in `silt tenant sanitize`. It was undeleted later, or within
the run, and `app` got in.

**Cause.** Deleted branches were [closed](deletion-opened-a-closed-branch.md) when a changed branch was recorded, so those that went later were
missed. And an undeleted branch passed for a new fork of a finished one.

**Fix.** The tenant's row says whether a run is under way, or has left a doubt: a branch that passed for sanitized was not, or a run did not
end. While there is a doubt, an undelete closes the branch in its own transaction. Only a run over all branches ends the doubt, after it has
closed the deleted ones. After a round with a change, the command takes no new branch on trust.

**Tests.** `a_branch_that_is_deleted_before_its_turn_is_closed`, and the three after it.

**Cost.** A tenant's row has a new field, and a run writes one more line in the audit log. A run that follows a failed one closes the deleted
branches even of a sound tenant. But a run that finds nothing, after one that ended, no longer closes any.

**Held** against a fork every 20 seconds: the run ended, having mended the forks from before `main`'s turn.
