# One report in a loop made a replica fall behind without bound

**Showed** with a query of 4 s that ran again and again, beside a writer of about 8 MB a second that updated the row which it read. The replica's lag grew to 25 s
within 50 s. From the twentieth second on, every new session was refused, and at 30 s of lag the replica would have been ended.

**Cause.** A replica reads WAL as from an archive. Postgres then counts `max_standby_archive_delay` from the opening of each segment, so queries had 5 s for every 16 MiB.

**Fix.** The host notes when each run of WAL came. A run that it fetched late, for lack of room or in a backlog, counts from when the host was last at the head. At each read
of WAL, the library shortens the startup process's delay by what the oldest run has waited. A streaming standby counts likewise. The same load now lags by under 5 s, and no session is refused.

**Cost.** While a replica is over 5 s behind for any reason, it cancels the queries in its way at once.

**Test.** `queries_that_hold_up_replay_in_turn_share_its_five_seconds`.
