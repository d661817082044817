# Ordinary URLs kept other tenants from starting on a host

**Seen.** Three ways. A displaced fork blocked its own orderly stop with a lock, and kept its place for longer than a start
waits. A fork that held the memory stayed, while small ones were displaced. Two tenants with busy forks kept out every third.

**Cause.** A start displaced one compute, once, by number and age alone, and waited for its orderly stop. Nothing gave way
for processors.

**Fix.** A start displaces by what is short, again until there is room, and the victim is killed after 1.5 s. Nobody is
displaced if that would not free enough. After three seconds, a shortage of processors no longer holds back a tenant that
has no compute, or half as many working as another.

**Tests.** `a_fork_that_blocks_its_own_orderly_stop_still_gives_way`,
`the_fork_that_has_the_memory_gives_way_and_newer_small_ones_stay` and `two_tenants_that_crowd_the_processors_keep_out_no_third`.

**Cost.** A burst from many tenants is now let in after three seconds, where some were told to retry, so it slows running
computes more. A displaced fork that takes over 1.5 s to stop loses its statistics. Neither was measured.
