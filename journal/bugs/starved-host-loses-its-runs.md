# A starved host lost its runs

**The fault.** At a load of twice the cores, a host's link checks failed for 1.3 s. It was judged broken, its computes were killed, and nine runs failed.
The failover benchmark shows the same verdict just after a partition heals, while the host's symptoms are still old.

**Options.** A longer limit for links would keep primaries on a host that is really cut off. A host cannot reliably tell starvation from a bad link.

**The fix.** Killing helps a primary, whose clients reconnect elsewhere. It cannot help a disposable fork, whose run just fails. So a compute's row says whether it is
disposable, and those are left for 15 s on a host that is broken but heard. Gateways give their sessions 5 s of silence, not 2.5.

**The cost.** A run on a host that is really broken fails that much later. A starved host can still lose its primaries' sessions, and a run can still lose its compute
if it opens a new connection while the host counts as down.

**Test.** `a_run_outlives_a_few_seconds_in_which_its_host_fails_link_checks`.

**Later,** after a model's review of the known bugs: for those 15 s a primary is left too, while its host shows within 1.5 s that it reaches its quorum and page servers. That delays the move off a host
that is really cut off by as much. A host that is silent altogether for 2.5 s still loses its sessions, since nobody can tell it from a dead one.
The test is `a_host_that_only_fails_pings_for_a_few_seconds_keeps_its_sessions`.

**Later still: the silent host.** Its sessions used to end after 2.5 s, since their end is what makes a pool reconnect. They now end once a controller names another compute
for the branch, or after 10 s, when a writer gives up by itself. A login had also ended the lease on the only host, with no successor in sight. It now leaves that lease.

The cost falls on a pool that has no timeout and opens no new connection: it hangs for 10 s on a frozen host, and not for 2.5. A killed host's sessions still end at once, and a gateway that is
lost with its host never ended any. Having the gateway wake the branch by itself would keep the old time, but is just what ends a starved host's sessions.
The tests are `a_silent_host_s_sessions_end_once_they_are_replaced_and_not_before` and `a_wake_ends_no_lease_while_anyone_reaches_the_host`.
