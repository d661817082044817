# A restart behind a cut link waited, and nothing said why

**Found by** a model's review of the fix for [an old disk that counted where it ran before](old-disk-counted-where-it-ran-before.md), which brought it in.

**Seen.** One acceptor was dead, the link between the others was cut, and one of those restarted. Commits stopped. The error named the dead one and suggested a vouch, and `silt status` showed no wait.

**Cause.** A restart counts only once it has exchanged marks with a member. Reports knew only of peers that a suspect disk had yet to hear.

**Fix.** The wait stays, since a copy may have run elsewhere and left its only trace on the peers. Heartbeats and `peers_unheard` now include it. `silt status` names the peer that is up and
unreached, and points to the link. A client cannot see links between acceptors, so its error names both causes.

**Test.** `places::a_restart_that_is_cut_off_reports_whom_it_waits_for` in the acceptor's `sockets`.
