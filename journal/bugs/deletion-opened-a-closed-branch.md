# A deletion opened a branch that sanitizing should close

**Seen.** After [a later sanitizing](later-sanitizing-left-a-past-open.md), a tenant undeleted a closed branch, deleted it and undeleted it
again. It was open, with its way to a superuser. So was a branch that was deleted after one run had mended `main`, and undeleted after the next.

**Cause.** What a deletion, a restore or a rescue keeps is a fork at the branch's end. If the branch had written nothing, that took an
ancestor's mark, and only forks that a user asks for were checked. And only a run that removed something closed the deleted branches.

**Fix.** The check is now in `kept_point`, from which every fork gets its parent. A run also closes the deleted branches if it meets a
branch that an earlier run had to mark.

**Tests.** `what_is_kept_of_a_closed_branch_is_closed`, `a_branch_that_is_deleted_between_two_runs_is_closed`.

**Cost.** In a tenant that has ever needed sanitizing, a branch that is undeleted after a further run needs `silt tenant sanitize --branch`.
[A later fix](deleted-during-sanitizing.md) replaced that rule.
