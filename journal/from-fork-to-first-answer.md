# From a fork to its first answer

**Problem.** With far round trips a started fork's first connection [took 93 ms](timing-the-tail.md), where it had taken 44. The guess was that the slow fork used to hide the start of Postgres.
That was the lesser part. The table of round trips showed nothing, since its test has one controller and waits for the start before it connects.

**Method.** A throw-away build had every node write the time of each step to one file. Release builds ran on an idle machine with 32 cores, before and after in turn, **once for each shape**.
So the last of each three figures is the worst run, but in the burst. No run failed or gave a wrong answer. All had `pr-run --quiet 1s --counted-runs 0`.

| Milliseconds, before → after | Until connected, p50 / p90 / p99 | Drop | Excess, p50 / p99 |
|---|---|---|---|
| `far.sh`, 80 runs at 9,000 an hour | 140 / 181 / 419 → 99 / 150 / 223 | 66 / 102 / 210 → 43 / 60 / 72 | 153 / 493 → 114 / 318 |
| the same, `--fleet --tenants 40 --size 100MB` | 137 / 198 / 301 → 96 / 139 / 160 | 72 / 95 / 141 → 40 / 52 / 92 | 110 / 393 → 78 / 337 |
| one machine, `--burst --runs 400` (24 s) | 46 / 92 / 113 → 46 / 60 / 97 | 9 / 13 / 19 → 9 / 13 / 30 | 118 / 363 → 111 / 307 |

The fleet's primary missed its rate on both sides, with 16,519 and 16,991 records a second. In the burst its commits' p99 was 2.7 and 2.8 times that without runs.

## The critical path

From the first row's new forks, as p50 / p90. After the commit, the client's steps and the host's run side by side.

| Step | Before | After |
|---|---|---|
| The request arrives, and the fork's point is found | 6 / 63 | 5 / 59 |
| The fork's commit | 12 / 17 | 12 / 15 |
| Client: the raise, the witnesses and the answer | 24 / 52 | 19 / 37 |
| Client: TCP and TLS | 11 / 14 | 11 / 13 |
| Client: the look-up, beside SCRAM | 15 / 20 | 14 / 18 |
| Client: a wake | 52 / 72, in **52 of 74** runs | 54, in 1 |
| Host: the call, the election and Postgres's counters | 10 / 18 | 10 / 18 |
| Host: Postgres starts | 32 / 49 | 32 / 43 |
| The first backend | 15 / 18 | 16 / 20 |

The first row and the host's are sums of two steps' figures. With these round trips and an instant Postgres, the client's path would take about 65 ms.

## The changes

They were timed together, so each gain is read from the step that the change acts on.

- **The host holds back clients until the fork is confirmed.** A gateway often asks another controller than the one that made the fork. That one learned of the announcement from the catalog,
  after a put to S3 and a commit. Once forks stopped waiting for S3, the login came sooner than that, and paid for a wake and a second raise. Now the host is told, and any controller names the compute: 52 ms in seven runs of ten.
  Taking the absence of the fork's mark as proof was weighed on paper: it needs a commit that races with the login.
- **[Marks are cleared without a raise](bugs/clearing-marks-raised-without-pause.md).** 5 ms of a fork's median, and 15 of its p90.
- **The look-up and the wake use guessed rows.** The look-up gained only 1 ms. A drop's first commit fell from 38 to 13 ms, probably because no other controller now rewrites the timeline's row, which spoiled the guess.
- **SLRUs are listed without the sizes of relations.** The start's waits for the cache fell from 26 to 1 ms at the p90, but its misses took up some of that: the start's p90 fell by 6 ms, and its median not at all.
- **A writer's WAL is ingested when it stops.** A reopened branch's opening fell from 65 to 16 ms. The upload would cause that ingest within minutes anyway.
- **The stock of spares follows the last second's starts**, up to four times its size. In the burst the wait for a postmaster fell from 54 ms to none at the p90, and is still 54 at the p99.
  It costs up to twelve more spares of about 64 MB, until ten seconds after the burst.

## What is left

- **A fork of the past takes about 55 ms longer** before its commit than a fork of the head. That is most of the p90. To give the branch its moment, `History::moment` lists the dates in S3; that was not timed apart. [A later change](forks-at-an-lsn.md) removed it.
- The opening's long tail is tenants that are only in S3, at 80 to 200 ms. The others' worst was 21.
- The start's worst cases are a missing spare (55 to 85 ms), and misses that wait for the cache to be brought up to date (60 to 70 ms).
- Postgres's end-of-recovery checkpoint waits for a quorum. Skipping that wait would call WAL flushed that is not.
- A reopened branch still takes 110 to 150 ms to connect, and asks a quorum for its replies, since it can have a successor.
- A drop is a commit, a seal and a commit. One commit and one raise alone take 31 ms here, so a p99 of 20 is out of reach at this distance.
