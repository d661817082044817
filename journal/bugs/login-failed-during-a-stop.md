# A login failed during a slow stop, or while the only host stopped

**Found by** a model's review of the fixes for [stops that became crashes](stops-that-became-crashes.md) and [a stopping host](stopping-host-took-no-calls.md).

| Seen | Cause | Fix |
|---|---|---|
| A login during a stop of 12 s failed | stops may now take any time, but a gateway gave every failure 10 s | while the same compute keeps refusing, it waits for up to a minute |
| The same on a host that was stopping | the host dropped the gateway's connection, which looked like a dead host | it refuses sessions as any stopping compute does |
| With one host, every login failed at once while that stopped | its refusal of a start passed for that of a full host, for which no wake waits | the wake waits, also while that host starts again |

**Not chosen.** Waiting without end. Any role can stall a stop, and a login goes on after its client has left.

**Cost.** A login to a branch whose stop has stalled fails after 60 s, and not 10. A wake still waits only 15 s for the only host, and fails once that counts as down.

**Tests.** `a_login_waits_for_a_long_stop`, `a_login_waits_for_a_long_stop_on_a_stopping_host`, `a_login_waits_for_the_restart_of_the_only_host`.
