# Runs were ended although their host was well

**Seen.** In a burst through every single failure, two runs were stopped just after a frozen zone had thawed. Their logs were not kept.
Eight more faults under 2,280 runs did not repeat that failure. But their logs showed 60 runs' computes stopped because their lease had been ended,
and hosts judged broken in the second in which they came back. Reading every place that ends a compute unasked gave the list below.
Which of them ended those two runs is not known.

| Cause | Change | Test |
|---|---|---|
| A login ended the lease of a disposable fork whose host counted as down. Its claim bars any successor, so this only killed the run once the host was back | the lease stays while the claim does | `a_login_while_its_host_counts_as_down_does_not_end_its_run` |
| A start that got no answer was followed by a kill, although another controller might have joined it and let clients in | the host decides: `cancel_start` spares a compute that has started | `a_start_whose_answer_is_lost_kills_no_compute_that_has_started` |
| A host's first heartbeat after a partition lists the pings that it lost. That made it broken, which ends its computes | for 5 s they make it only degraded | `a_host_that_is_back_from_a_partition_is_not_broken_by_the_pings_that_it_lost` |
| A thawed controller had seen no silence, so it blamed its zone's nodes for the others' old pings | after a gap in its ticks, every node gets those 5 s | `a_controller_that_stood_still_beside_a_host_does_not_blame_it_for_that_time` |
| TCP's back-off keeps a connection silent after a partition has healed, by up to 4 s, so controllers disagreed on who was back | a missed heartbeat replaces the node's connections to that controller, and a controller replaces its own to a node that returns | `a_connection_that_leaves_a_heartbeat_unanswered_is_replaced`, `a_host_that_is_back_from_silence_is_called_on_a_new_connection` |

**Not chosen.** Inspecting the compute before the kill needs no new call. But on a stalled connection the inspection fails, and the kill still arrives later.
Replacing every connection on which a call goes unanswered would cover more, and would also hit calls that are rightly slow.

**Cost.** A quorum round before such a lease is ended. A host that loses its storage within 5 s of a start or a late heartbeat keeps its computes that much longer.
A controller whose clocks were frozen with it sees no gap. A lease can still end in the moment between a start and its election.

**Not reproduced since.** On one overloaded machine, a controller, an acceptor, a page server and a host were frozen together 18 times, for 2 to 8 s. Twelve runs of 3 s began within 2 s
of each thaw, and none of the 216 failed. At the rate that was seen, that is too few to show that the fault is gone. Signals also freeze no kernel, so TCP never backed off.

## The benchmark also miscounted

It took a run to be on a machine only if the run had its URL before the fault. But a fork's compute starts before the URL is returned.
In those 2,280 runs, seven "failed elsewhere", all as a zone was killed. The killed host's own log showed five of their computes started, and for
the other two the acceptors held that host's claim. A failed run that was due before the fault now also counts as on the machine if the cluster
names that machine's host for its compute. A run that succeeds is judged as before, so no delay is excused.

A fault of a gateway alone excuses no run in this way. The benchmark cannot tell a compute that was placed just before the fault from one placed just after it,
which should count as a failure. So it reports how many runs this rule alone has excused, as `FAULT_excused_by_host_alone`.
