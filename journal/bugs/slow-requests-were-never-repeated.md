# One hiccup failed a slow request for good

**Found by** a model that looked for why `a_token_for_one_branch_sees_nothing_else_and_nothing_from_before_it_was_made` had failed once in CI.
That output is lost, and over 70 runs on crowded cores passed. So it paused one node at a time, for up to 4.5 s. These causes are shown, but not that CI met one of them. The last also failed that test once with no pause, at a load average of over 200.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| `silt token create --from` failed with "compute-1 is down" after its host had stalled for a second or two | The client's 10 s for repeats counted from the first attempt. The rewrite takes longer than that on a busy machine or a large branch, so it was never repeated | They count from the first failure | `slow_work_is_repeated_although_its_first_attempt_outlasts_the_patience` |
| An import just after `silt up` failed with "the cluster is still being set up" | The same: the controller waits 30 s for `initdb` before it says so | The same, for making a tenant | The same |
| The rewrite's call failed after 22 s with "it was closed", though neither end was paused | Inferred from that time. The first keepalive probe came after 10 s, which is also the `TCP_USER_TIMEOUT`, so one lost probe ended an idle connection. Two sockets with those options, and a filter that dropped packets for 2 s, failed at 22.5 s | Probes begin after 2 s, and come every second. With that, the two sockets stayed connected | `an_idle_connection_is_probed_several_times_before_it_is_given_up` |

**Cost.** Those two requests can take one more attempt to fail: 20 s, not 10, for a token beside an open transaction. An idle connection between nodes carries a probe every 2 s, not every 10.

**Not chosen.** Counting every request's patience that way would double the wait for most refusals in an outage.

**Left.** A host that stalls for some seconds loses computes to the next wake, even if there is no other host. Their sessions end, and so does an import.
