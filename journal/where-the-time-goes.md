# Where the time goes in the full fleet

**The question.** The last run of the full fleet on separate machines was of release 0.2, whose forks asked no quorum. What is the excess of release 0.3 there, which phases make
its median and its tail, and are the machines busy or waiting? One machine cannot say: it holds a twentieth of the tenants, and all its roles share processors and a page cache.
The answer needs the 14 machines of [the earlier runs](the-fleet-on-separate-machines.md), for about half an hour.

## Method

Two turns of `pr-run --fleet --quiet 30s` on release 0.3 (`0a3459b5`): 2,000 tenants of 10 MB to 10 GB, 1,000 runs at 6,000 an hour, a page cache of 4 GiB, TLS, etcd, and S3 20 ms away.
Each turn had 14 fresh virtual machines with AMD EPYC processors, and 64 or 62 cores in all, joined by tunnels. A loop read each machine's `/proc/stat`, disk and network counters every 5 s.
[The reports](results/where-the-time-goes.jsonl) have the rest. No run failed, and no answer was wrong.

**These machines were too noisy to show the goal, so trust the counts and the shares.** Their hypervisors withheld 2% to 53% of their processors' time. In the second turn's cluster, a busy loop lost at most 3%,
so the loss probably comes as an idle processor wakes, which each round trip needs several times. A round trip took 3.1 / 35 ms in the first turn and 3.7 / 25 ms in the second (p50 / p99), where the goal assumes 1.5.

## The table

Times are ms, as p50 / p90 / p99. A run's requests are single, so its p90 to p99 is the long tail.

| | First turn | Second turn | The limit at the second turn's median round trip |
|---|---|---|---|
| **A run's whole wait** | **1,359 / 2,676 / 4,738** | **2,077 / 3,791 / 4,850** | **870** |
| The same SQL on stock Postgres | overloaded: 2,969 / 4,593 / 5,771 | 670 / 973 / 1,485 | |
| **Excess** | not valid | **1,198 / 2,903 / 4,036**; stock's own noise at the p99 was 242 | about 30 |
| Phase: the fork | 99 / 304 / 708 | 61 / 131 / 256 | 22 |
| Phase: its connection | 90 / 213 / 530 | 106 / 264 / 636 | 33 |
| Phase: the migration | 52 / 159 / 503 | 95 / 245 / 690 | both together, 815 |
| Phase: the tests | 1,051 / 2,171 / 4,007 | 1,725 / 3,257 / 4,321 | |
| Within those: waiting for quorum rounds | 280 / 565 / 1,106 | 349 / 859 / 1,220 | 0, if they run beside the request |
| how many | 106 / 110 / 113 | 106 / 110 / 113 | |
| Waiting for page servers | 90 / 389 / 1,157 | 132 / 547 / 1,400 | 0, if the host has the pages |
| how many misses | 14 / 61 / 101 | 14 / 67 / 102 | |
| Waiting for commits | 82 / 173 / 361 | 96 / 206 / 357 | 70 |
| how many | 19 / 23 / 27 | 19 / 23 / 27 | |
| The busiest primary, records a second | 19,475 | 16,610, which fails the benchmark | 20,000 |

**The limit** counts what must happen in series: 13 round trips and a backend's 7 ms to the first answer, one round trip for each of about 190 requests, one more for each of 19 commits, and 40 ms of Postgres's own work.
That is 870 ms at 3.7 ms a round trip, 735 at the first turn's 3.1, and 380 at 1.5. So the median run took 2.4 and 1.8 times the limit, and the p99 about 6 times.

| Share of each machine's time during the runs, %, as first turn; second | Computing | Waiting for its disk | Withheld by the hypervisor | Idle | Sent, MB/s |
|---|---|---|---|---|---|
| Controllers and etcd, 3 × 4 cores | 19; 16–23 | 0; 0 | 11–28; 8–16 | 53–71; 65–77 | under 1 |
| Acceptors, 3 × 2 | 23–34; 30–42 | 2–7; 2–3 | 10–40; 3–12 | 31–56; 43–64 | 1–3 |
| Page servers, 3 × 4 | 9–12; 10–13 | 0; 0 | 6–12; 3–11 | 79–82; 78–87 | 6–14 |
| Compute hosts and gateways, 3 × 8 | 11–28; 16–27 | 0–1; 0 | 7–53; 13–29 | 19–82; 45–65 | 3–9 |
| S3, 1 × 4 | 6; 5 | 2; 0 | 5; 2 | 87; 92 | 22; 10 |

The tunnels took 0.06 to 0.3 cores of each machine, which "computing" includes. No disk was busy for more than 28% of the time.

## What it shows

- **The machines mostly wait.** None computed for more than 42% of its time, and networks and disks were nearly idle. A run is a chain of about 360 round trips, of which 222 are needed. So coordination must change, and not the work per machine.
- **The median is made of the client's own round trips and the quorum's.** Quorum rounds are the largest wait that Silt adds, at 106 a run, as on one machine.
- **The last runs were last for two reasons.** The first is a slow machine: 14 of the second turn's 20 slowest ran on the host that lost 29% of its time, and 9 of the 20 missed fewer than 20 pages. In the first turn, three
  of the four slowest came within two seconds on one host, while it lost 61%. The second is more work: 9 of the second turn's 20 were of tenants over 1 GB, with 48 to 156 misses of 8 to 20 ms each.
- **A large tenant that is only in S3 is the worst case**, with an excess of 8 s in the second turn and a wait of 15 s in the first, nearly all in misses.
- **Not explained:** four reopened branches spent 5 to 7 s in their SQL that no counter of the compute accounts for, and in each turn a connection waited over 3 s.

So the order of work stands: ask the quorum beside the request, shorten the start, and put forks where their pages are.

## Wrong guesses

- **Three cores of its own did not carry stock Postgres** in the first turn, because the hypervisor withheld 45% of them. It fell 12 s behind, its times grew fourfold, and the median excess came out as −2,317 ms with no complaint.
  The benchmark now fails if stock Postgres falls behind. The second turn timed it after the runs, on a cluster that was idle by then, which may flatter it: a round trip to it took 5.6 ms during the runs.
- A busy loop seemed a good test of whether machines are quiet. It is not. Measure round trips under load instead.

## With the forwarder and the early start

The fleet of 100 tenants with a cache of 4 GiB, 120 runs a turn, on a quiet machine of 32 cores with a round trip of 2.4 to 2.5 ms. Each program ran its own benchmark, in turns. No answer was wrong.

| | Release 0.3 | Now |
|---|---|---|
| Excess, p50 | 270, 261, 258 | 169, 163, 166 |
| Excess, p99 | 442, 480, 442 | 393, 371, 376 |
| Round trips to the first answer | 30, 28, 31 | 22, 22, 22 |
| A primary's commit p99, with runs over without | 1.18, 1.17, 1.11 | 1.36, 1.35, 1.24 |
| Django's suite, over stock Postgres's 41 to 44 s | | 1.30, 1.21, 1.26 |

**The prototypes had 103 / 262, so the finished code gives back about 60 and 110 ms.** Their round trip was 2.0 ms, and they had no safety checks; the rest is not explained.
The commits' ratio has risen. Release 0.3 had 1.28 to 1.38 under the newer benchmark, so the cause may be the benchmark, or a fork's first second of ordinary priority. They were not told apart.

An earlier turn gave each part's median, in ms: 19 for the fork and 46 for its connection, 55 for 19 commits, 45 for 22 rounds that must follow the work, and 37 for 10 misses.

All nine of the slowest runs were on the two busiest tenants. Seven had a small migration, and their tests took 810 to 870 ms where stock Postgres took 430 to 480 for all the SQL.
Such runs had 43 to 65 misses of 2.9 ms in the earlier turn. With page servers on the hosts' machines and a cache of 75 MB, one turn gave 160 / 737, and its slowest runs were index builds with 171 to 340 misses of 1.2 to 1.6 ms.
