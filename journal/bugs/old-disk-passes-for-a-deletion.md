# An old disk and a laggard passed for a deletion

**Seen.** One acceptor came back on a copy from before a timeline began, and another had missed the timeline. The third, which had
the only copy of its commits, found it "gone". It discards such a log if the catalog lacks it too, as an old catalog does.

**Cause.** A blank acceptor counted once it had heard its peers, even if it had just heard of this very timeline from them.

**Fix.** The blank quorum is counted like any other: a disk that is still behind is no part of it.

**Tests.** `an_old_disk_and_a_laggard_do_not_show_that_a_log_is_gone`. `a_log_that_most_members_have_forgotten_is_not_copied_back_to_them`
had such a disk in its quorum. It now asserts that the log stays, and is gone after an operator has vouched.

**Cost.** An acceptor that missed a deletion by more than a day keeps that WAL if a peer's machine restarts before it has found
out. That peer's `timelines_behind` shows it once a minute, and `silt node vouch` of the peer ends it.
