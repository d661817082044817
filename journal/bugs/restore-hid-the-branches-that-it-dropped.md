# A restore did not name the branches that it dropped

**Found by** a model's review of the fix for [later branches](lost-catalog-lost-later-branches.md).

**Problem.** A branch with a damaged record, or with none, was dropped with its forks, and nothing said so.

**Cause.** The error went to a log that the command does not set up. A missing record was no error at all.

**Fix.** Each is a `branch.lose` in the cluster's audit log, and the command prints those that it has added. Without a record, only the object's path is known.

**Test.** `a_branch_that_cannot_be_recovered_is_in_the_audit_log`
