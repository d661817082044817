# Heartbeats piled up for a slow acceptor

**Seen.** While trying to break [the confirmation of every answer](frozen-host-keeps-its-lease.md). Two sessions read for 25 s while one acceptor ran
for only 3 ms in every 200. Another acceptor was then killed, and the compute failed with "no majority of acceptors for 10s".

**Cause.** Each confirmation sent a heartbeat to every acceptor, as fast as the quicker two answered. The window of unacknowledged log does not count
heartbeats, so the slow one had to work through them all before it reached a request that mattered.

**Fix.** An acceptor that owes 1,024 replies is sent no heartbeat. In the same case a commit then took 0.9 s, and no session was lost.

**A second way.** An acceptor that has not adopted the writer's history is sent that in place of each heartbeat, and the limit missed those:
6 MB in a test. It now counts them. The case above held even before that, both with eight sessions that wrote, and with a compute that woke beside the slow acceptor.

**What held.** One acceptor missed the election and was fed 2 kB a second, through 12 s of confirmations and then a new term. When it was
let go and another was stopped, a commit and a confirmation took about 0.5 s at most, in 8 runs. A dropped `Adopt` does no harm, as the next refusal or heartbeat repeats it.
Without commits, 342 kB queued at most. Commits add to that: appends within their window, and `Commit` requests, at most one each millisecond, which [now have a limit too](announcements-pile-up.md).
On an overloaded machine the second test passed 60 times of 60, and failed 60 of 60 without the fix, with 1.4 MB or more against its limit of 512 KiB.

**Tests.** `heartbeats_do_not_pile_up_for_an_acceptor_that_lags`, `nor_for_one_that_has_missed_the_election`.

**Cost.** An answer that needs such an acceptor can wait for the next regular heartbeat, up to 250 ms after the acceptor has caught up.
