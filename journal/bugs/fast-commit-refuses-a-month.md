# One commit under a fast clock had times refused for a month

**Seen** with a compute host whose clock was a month ahead for three seconds. Afterwards a restore to any time was refused, on the branch that had
committed, on its forks, and on a tenant that had only been awake. The refusal suggested the last LSN before the fault, which lacked all later work.

**Cause.** Ingest kept the highest commit time as the latest, so every later commit looked like a step back. Controllers also stored a doubt of a
month for each tenant with a writer on that host.

**Fix.** [Acceptors date the WAL](../dates-from-acceptors.md), and a host's clock is not read at all. A refusal suggests the LSN that has all that may
have been saved by then. In WAL of earlier releases that is not known, so it suggests none.

**Not chosen.** Dating such a commit by the error that it bore would have ended this case, and kept all four mechanisms.

**Test.** `commits_of_hosts_that_were_a_month_off_and_died_leave_every_time_exact`.
