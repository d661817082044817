# With most acceptors' clocks wrong, a time means another moment

**Found by** a model's review of the fault model. A model's outside test set two of three clocks off, and a fork at a true time had other commits.

**It is no bug.** A time is promised by the acceptors' clocks, and by those the fork was right. Stock Postgres's recovery to a time trusts one clock, that of its
server. No record inside the cluster tells a run with most clocks wrong from one that happened at that other time with the remaining clock wrong, which must be answered.
The fault model tells operators to keep most clocks right.

**Tests** of what is promised: `nor_does_one_acceptor_whose_clock_is_off`, `a_time_that_all_clocks_passed_twice_is_refused_with_an_lsn_that_loses_nothing`.
