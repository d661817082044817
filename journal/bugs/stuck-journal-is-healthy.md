# An acceptor whose journal thread was stuck counted as healthy

**Seen.** By reading. Such an acceptor took no commit, yet got new timelines and was never replaced.

**Cause.** The check of the disk writes a file of its own, and pings and polls pass the journal's queue by.

**Fix.** A task that does nothing goes through that queue each second, as a check with the limits of the disk's.

**Tests.** `a_committer_that_is_stuck_on_a_working_disk_is_a_symptom`.

**Cost.** Heartbeats have one more kind of symptom. An idle acceptor's thread wakes once a second, with no I/O.
