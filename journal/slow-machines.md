# Forks leave a machine that its hypervisor slows

**The problem.** In one turn of the full fleet on 15 virtual machines, 18 of the 20 slowest runs came while their host or a second acceptor lost 25% to 72% of its time to other guests.
[Earlier turns](release-0.4-on-separate-machines.md#the-full-fleet) had 19 and 20 of their 20 slowest on one host, which lost 11% to 36% and 43%. Most machines lost under 8%.

Placement did not see that. Stolen time counted as busy time, but forks left a host only when it was 70% busy. Hosts compute for 14% to 20% of their time, so one that loses 43% seems to have room.

| Option | |
|---|---|
| Lower the limit of 70% | Forks would also leave a fast host with their pages that merely has work |
| The stolen share of all time | It falls as soon as forks leave, since only a processor with work is stolen from. They would come back at once |
| The time of starts or of pings | It depends on the tenant, and on the caller's own machine |
| Take the node out as degraded | Its primaries could not start there, a machine that is slow for seconds would raise alerts, and nothing would bound the others' load |
| **The stolen share of the busy time** | A host that computes for 15% and loses 25% reports 62, whatever its load. One that loses 4% reports 21 |

A machine is *slower* than another if it reports 25 points more. A fork goes to a host that is slower than half of the others only when those have six computes more, as with a crowded one.
A popular tenant's new forks read from a faster server of its route in place of a slower owner, once that server [is ready](forks-beside-their-layers.md#stand-ins).

**The gain is not measured.** One machine has one hypervisor, so only the decisions are tested, on the figures above. A fork that moves finds none of its pages on its new host, which is why the margin is wide.

## A late page is not asked for twice

We had meant to send a miss to a second page server once it is a few round trips late, and did not build that.

- The second server of a route has the layers only of a shard over 1 GiB, and follows the WAL only as a stand-in. Any other must first make three requests to object storage in series and ingest the WAL since the last upload. The late misses took 7 to 50 ms.
- When misses are late because page servers are saturated, that would add the most expensive kind of read to each.
- The machines were slow for seconds or minutes, and a run lasts one second. So choosing the server at the fork's start gains most of what choosing it for each page would.

A read still goes to the next server after 1 s of silence or 1.5 s without progress.

## What is left

- A slow gateway, a slow page server's other tenants, and a timeline with two slow acceptors are not helped. Runs that are on a host when it becomes slow stay there.
- The average takes two to three seconds to follow a change.
- A machine that is slow for another reason, such as a limit on its control group, reports nothing.
