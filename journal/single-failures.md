# Getting a run past any single failure

**The goal.** No single failure delays a run by more than 2 s, and only runs on the failed machine fail.

**How it is measured.** `silt bench failover --faults` lets runs arrive while `scripts/far.sh` causes one fault after another,
with TLS, three members of etcd, 1.5 ms between hosts and 20 ms to S3. It reports a run's whole wait, so the calm row is to be subtracted.
A run is *on* a machine if it had its URL before the fault, and that names the machine first. Only those are left out.

```sh
scripts/far.sh bench failover --faults "$(scripts/far.sh faults)" --rate 10000 --largest 1000 --tenants 6 \
  --records 1500 --tests 4 --quiet 2s --seed 1 --outage 6s --recovery 8s
```

These figures are from unoptimized builds on 32 cores with a load average of about 100, at a sixth of a burst's rate. Each fault met
about 35 runs, once or twice, so rare interleavings are missing. The worst is shown, in seconds. Calm was 0.5 to 1.0.

| | Killed, before | after | Frozen, before | after | Cut off, before | after |
|---|---|---|---|---|---|---|
| acceptor | | 1.1 | 0.6 | 0.6 | | 0.8 |
| page server | | 0.6 | 3.5 | 1.9 | | 1.1 |
| controller | | 0.6 | | 1.1 | | 0.8 |
| compute host | 0.8 | 1.7 | 1.1 | 1.0 | 1.1 | **2.5** |
| gateway | | 0.9 | 5.5 | 0.8 | with its host | |
| etcd's leader | 3.5 | 1.1 | 3.4 | 1.2 | 4.6 | 1.4 |
| a zone, with that leader | 3.7 | 1.3 | 6.3 | **2.2** | 7.0 | 1.1 |
| S3 | 0.9 | 1.5 | 1.2 | 0.9 | | 1.0 |

No run failed that was not on the machine, and every answer was right. The frozen zone's figures are each from the last of several strikes in one run.

All faults then ran once more with every change below, at `--rate 20000` and a load average of about 60. Each met some 70 runs, and calm was 0.35.

| | Killed | Frozen | Cut off |
|---|---|---|---|
| acceptor | 0.4 | 1.4 | 0.4 |
| page server | 0.5 | 1.0 | 1.4 |
| controller | 0.5 | 0.9 | 0.5 |
| compute host | 0.6 | 1.1 | **one run failed** |
| gateway | 0.4 | 0.8 | with its host |
| etcd's leader | 1.2 | 1.3 | 1.9 |
| a zone, with that leader | 1.5 | 1.5 | 1.4 |
| S3 | 1.4 | **5.8** | 0.4 |

The failed run was due before the cut and got its URL after it, and its login timed out. Probably its compute had started on that host, which ties the fork to it.
Beside the frozen S3, a fork waited for the thaw. That has [two causes](bugs/forks-wait-for-s3-after-a-failover.md), each of which needs an earlier failure.
The timeout says nothing of the failed run: tokio-postgres reports only its last attempt, which went to the gateway that was cut off.
[The last one now goes to the other](bugs/short-timeout-fails-slow-wakes.md). Both tables are of new forks; reopened branches are covered below.

## The rule

A quick suspicion may steer new work, and only a slow one may end work. Shorter limits for *down* and *broken* would have been the smaller
change, but those end computes, and [a starved host had lost its runs already](bugs/starved-host-loses-its-runs.md).

| Wait | Cause | Change | The step's worst time |
|---|---|---|---|
| etcd's leader | etcd drops a proposal for a dead leader silently, and the request waited out 3 s | after 100 ms a read runs beside the commit, and ends it once the write shows, the term has risen or its member is silent. Elections take 0.5 to 1 s, not 1 to 2 | fork: 3.2 to 0.8 s |
| gateway, host | a fork was placed by heartbeats | both are pinged beside the fork's commit. A host that is silent is never told of the compute, so no claim ties the fork to it | connect: 5.3 s, to 0.5 s in the fork |
| page server, in a fork of the past | the controller asked the next only once the owner was down | it also asks the next once a ping is missed | fork: 3.1 to 0.7 s |
| zone | the waits for etcd and for a page server came one after the other | a host's own pings put a silent page server last | wait: 2.8 to 2.2 s |
| an older URL | `connect_timeout=5` | 2 s, the least that libpq before 17 takes. It bounds a wake too, so the URL names its gateways five times, which keeps 10 s | connect: 5.4 to 2.3 s |

The floor for a zone is etcd's election, up to 1 s, since all other detection can run beside it.

**Not chosen: sending a commit again.** A second attempt can take the first one's writes for a conflict, and a blind write could land twice.
Failing early keeps the old meaning, "may or may not have been applied", which callers handle with receipts.

**A wrong guess.** Reads at saved positions were thought to wait for dead acceptors. No such wait was found, and a test reads one with two of them
frozen. What did wait was the controller's call to a frozen page server.

**The cost.** Two pings for each fork that starts, and a longer URL. Pings that a starved node misses move new forks away from their cached pages.

## What took over 2 s in release 0.3

- A URL from before the failure, as of a reopened branch, pays the 2 s timeout and then wakes: 2.5 s. So does a fork whose machine fails between the ping and the answer, which is probably the 2.5 s above.
- tokio-postgres, which the benchmark uses, applies that timeout only to TCP's handshake. With an older URL it waits for as long as a gateway's process is frozen.
- One reopened branch waited 4 s, until S3 was back. A page server [needed S3 to open its timeline](bugs/written-fork-waited-for-s3.md).
- A fork of a branch that was never started can wait for a frozen S3, as above.
- A zone that is only slow, by 100 ms a round trip, is not left: a fork took 4 s.
- A primary on a failed host takes no commit for 1.9 s after a kill. If its gateway vanishes too, that lasts until its client gives up: 5.7 to 7.7 s with the benchmark's 3 s.

After [these](bugs/runs-ended-after-a-thaw.md) [fixes](bugs/forks-waited-for-a-look-at-the-witnesses.md), a zone was frozen, slowed and killed once each under 313 runs, at `--rate 20000`,
unoptimized and at a load average of 150. None failed. The longest waits were 2.7, 4.1 and 3.0 s, and 1.3 s in the calm.

## Slow nodes, and a burst on a release build

`far.sh` now also slows a zone by 100 ms a round trip, and a disk by freezing its file system for 200 ms at a time. Throttling a control group would have stalled the machine's one journal for everybody.

| Wait | Change | Gain by itself |
|---|---|---|
| a fork, for the dead host of an idle branch | [acceptors remember its writer](bugs/fork-waited-for-a-dead-host.md) | 8,975 to 28 ms |
| a reopened branch, for its gateway | a forwarder tries the next after 500 ms, or after 50 ms without TCP's handshake, and not after 2 s | not timed alone |
| a reopened branch, for a frozen host | a wake pings the host beside its commit, as a fork does | 500 ms, and not until the host counts as down |
| everything, in a slow zone | a node that is far from most controllers is degraded, and a page server there gives up its awake shards | the verdict came within 0.6 s |
| the catalog, for its slow leader | controllers ask it to hand over | that came after 1.1 to 2.6 s |

A late answer does not tell a slow network from a starved process, and a busy machine must not take its own nodes out. So a late heartbeat is followed by a bare TCP handshake, whose time the kernel measures.

One turn of `7dcb7349`, at 60,000 runs an hour on 32 quiet cores (`--burst --largest 3000 --tests 10 --quiet 2s --recovery 7s`). Each fault met about 200 runs, and calm was 0.42 s. The longest whole wait, in seconds, with reopened branches:

| | Killed | Frozen | Cut off | Slow disk | Slow network |
|---|---|---|---|---|---|
| acceptor | 0.4 | 0.5 | 0.5 | 1.3 | |
| page server | **2.0** | **2.2** | 0.4 | 0.6 | |
| controller | 0.6 | 0.8 | 0.7 | | |
| compute host | 0.5 | 0.5 | **2.5** | 1.2 | |
| gateway | 0.5 | 1.0 | | | |
| etcd's leader | 1.3 | 1.4 | 1.7 | 1.0 | |
| a zone, with that leader | 1.2 | **2.2** | 1.96 | | **3.2, 6.4, 2.1** |
| S3 | 1.3 | 1.3 | 1.4 | | |

Of 6,792 runs, seven failed, all on a killed machine. Less the calm wait, the slow zone and one reopened branch beside the cut host miss the goal.

**A mistake.** In the slow zone's 6.4 s, etcd's lead was handed over three times in 3 s. To the controller in that zone, the follower beside it seemed to wait for a slow leader. Now every follower must be near.
That has a test, but the burst was not repeated.

**What is left,** by reading and not traced:

- Runs that begin in a slow zone's first half second still use its controller, and wait for etcd's leader until that has handed over. Their forks took up to 2.4 s.
- When a page server fails, a start waits up to 1.5 s for its successor, which has to ingest a busy primary's WAL since the last upload.
- The reopened branch beside the cut host took 2.0 s to connect. Its start was probably on its way to that host.
- A direct client with an older URL still pays libpq's 2 s for a lost gateway, and stays with a slow one.
