# Where a sleeping branch's statistics live

Autovacuum visits a table when Postgres's cumulative counts pass a threshold. Postgres writes those
only at a shutdown, and not to the log, so every compute began at zero. A branch that changes less
than a fifth of a table between two sleeps was never vacuumed. Review found this, not a workload.

Three remedies were weighed; only the last was built.

1. **In the log**, as a record that the host makes up. The counts would follow the branch anywhere.
   But every sleep adds the whole file to the tenant's history, every wake reads one more key, and
   a fork inherits counts from its parent's last stop, which for a primary may be months old.
2. **Keep nothing.** At a stop, vacuum each table with a probability of its count over its
   threshold. The expected rate is right, but the host would run long vacuums as a superuser, and
   the views that users read would still be empty.
3. **On the host's disk**, by timeline. No stored format changes, and a fork starts at zero.

With several hosts, each keeps the counts of the runs that it saw. Each reaches a threshold more
slowly, and each then causes a vacuum, so the long-run rate should be about the same (reasoned, not
measured). The price is that `pg_stat_*` can step back when a branch wakes on another host.

A clean stop now has to shut Postgres down, where it used to kill it. A deletion still kills.
