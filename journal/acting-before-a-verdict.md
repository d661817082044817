# Acting before a verdict

## The problem

[Checks and verdicts](half-broken-machines.md) had been tried on one machine, with three clients. We wanted the goal
itself measured: any one machine fails in any way, at 60,000 runs an hour, on separate machines. So `silt bench failover`
now follows a timetable of 49 faults, and each machine does its own to itself (`scripts/faults.sh`). A timetable needs no
agent and no remote shell, and keeps working while a machine is cut off. Its price is that the start must be fixed before
the tenants are loaded.

Nothing was lost or wrong. But a verdict takes 2 to 8 s, a slow machine never gets one, and one rule did harm.

## What we found, and did

The figures are the p99 of excess over one fault and its recovery, some 250 runs, so nearly the third worst. "Before" is
one run, with a stock time that was too short for heavy migrations: its calm p99 was 2 s and more, so only larger figures mean anything.

| Fault | Before, s | Cause | Change |
|---|---|---|---|
| a controller is cut from the hosts | **8 runs failed** | it took the hosts for dead, and ended the leases of computes that were serving | no node is down while another controller hears it |
| a controller is cut from the acceptors | 5.5 | it still called itself fit | a controller that misses what others hear is unfit; clients probe five times as often |
| etcd's leader dies, or hangs | 3.9, 4.4 | etcd never answers a commit that it forwarded to the dead leader, and we waited 3 s | give up when the term rises; an election timeout of 500 ms, and pre-vote |
| a page server dies | forks of the past took 2.7 s | the controller waited until it was down | ask the next after 500 ms |
| a page server has a fifth of its time, or loses 5% of packets | 8.8, 6.5 | each of some hundred reads in a row waited, and none long enough to fail over | time 20 pings, and read from it last |
| a host's disk hangs | 7.6 | starts waited for the verdict | move a start after 750 ms; broken after 4 s |
| a host has a fifth of its time | 4.9 | nothing noticed | time 20 pings, and give it no starts |
| a host loses power, with its gateway | 2.3 | new URLs named that gateway for 1.5 s | a fork pings its host before it answers |

[Performance](../docs/performance.md#while-a-machine-fails) has the three runs afterwards.

## Options

**Hedge every slow read** is simpler than judging pings. But most slow reads wait for WAL or for object storage, and a second
server would have to ingest and fetch the same. A ping needs neither, so it tells a slow server from a slow request. A second
server is pinged as a control, or a crowded host would blame them all. We did not build hedging.

**Shorter limits for the checks** would end sessions for every hiccup. What is done here is cheap if it is wrong: a start is
repeated, or a host gets no starts for 2 s. We shortened only the one limit that the goal names, the 5 s to a session's error.

**A start moves only once, and only to a host that is under 70% busy**, unless its own is silent. In a burst every start is slow, and
moving them would only lengthen other lines.

## Wrong guesses

A moved start was first killed with the ordinary `stop`. Two runs in 5,900 then failed: their start had finished just as it was given up,
and had a session. Now the host decides, with `withdraw`, and only if it is silent does the controller go ahead without it.

One run showed 3 to 5 s in calm for forks of the past, and we suspected the new pings. It was a change to the page cache, landed minutes
before, which evicted pages as they arrived. With page servers saturated, the pings did mark healthy ones as sluggish. We have not measured
whether that made it worse.

## What remains

- A run that is on a host with lossy links waits 200 ms for every tenth statement. Only moving a running compute would help.
- If the disk of etcd's leader stalls for 0.5 s at a time, every write to the catalog waits, and the p99 is 5 s. Nothing moves the leadership.
- Nothing notices a gateway that only clients cannot reach.
- A client with an old URL pays libpq's 2 s for a dead gateway, which is the whole allowance.
- A session whose own gateway is frozen gets no error, since that machine's kernel still answers.
