# An old catalog opened a purged fork empty

**Seen.** A fork's WAL had moved to other acceptors, and the fork was purged. More than a day later an old catalog was accepted.
The fork opened as it had been at its start, without its commits and without an error.

**Cause.** The search refused only if *every* acceptor was blank. The members' tombstones had expired, but a former member is not
told of a deletion, and keeps the membership.

**Fix.** It refuses if a quorum of the members is blank and the timeline has uploads.

**Test.** `a_branch_that_only_a_former_member_remembers_does_not_open_empty`.

**Cost.** None.
