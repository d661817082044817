# A time showed commits that a wrong clock had dated before it

**Seen.** Note the time, set the host's clock back by 20 s, drop a table, and restore to that time: the table stayed gone.

**Cause.** A step was seen only as a commit dated before the last one. The WAL cannot show a step on an idle branch,
or a host that was behind all along.

**Fix.** [Controllers compare clocks](../../docs/internals/controller.md#times), and record for each tenant when its host's was
wrong and by how much. A host also reports the steps back that it has seen between two comparisons. A time must mean the same point across that error. Giving Postgres a clock that never goes back
was not tried: after a jump ahead, `now()` would stay wrong for days.

**Tests.** `a_time_shows_no_later_commit_that_a_slow_host_dated_before_it`, which fails with the planted bug
`times-trust-one-clock`, `a_hosts_clock_that_went_back_and_returned_while_no_controller_ran_leaves_a_doubt`, and those in `cluster/skew.rs`.

**Cost.** Each controller pings acceptors and hosts every second and at each lookup of a time, and writes a row every 10 s. While a host's clock
is wrong, and as far back or ahead as it was, its tenants' busy branches need LSNs in place of times. The refusal gives one.
