# A stop reported lost unlogged rows that were all there

**Found by** a model's outside check of the promises, and a model's audit of the known issues.

| Seen | Cause | Fix |
|---|---|---|
| A stop's controller stalled while the compute stopped cleanly, its host restarted, and a client woke the branch | No host could vouch, so the stop judged the head, where the next writer had saved nothing yet | It judges the LSN at which that writer began |
| A stop ended a fork's first start | The host vouched only for computes that had started | It vouches for a start that has taken over no rows. Tables that were empty and have not changed are no loss either |
| The host was paused for two seconds, and then stopped the compute cleanly | The stop ended the lease, fenced nobody, and called that a crash | It says that the host is silent, and that the rows are kept if the host returns before the branch wakes |

| Also weighed | Why not |
|---|---|
| Record in the timeline's row which compute's end was in doubt | a host can die after a clean stop and before its report, and the doubt is then false |
| Ask the acceptors for the writer's term before each stop | a round for every stop, and a compute that is starting has no term yet |

**Cost.** None for a stop that a host vouches for. Otherwise one more look at the head, or one call to the next writer's host.

**Not covered.** If a successor has started and stopped cleanly while the controller stalled, the head hides a real loss.

**Tests.** `a_stop_reports_no_loss_for_a_start_that_it_ends_or_for_a_host_that_pauses`, `a_stop_that_hears_late_judges_its_own_compute_and_not_the_next`.
