# Runs of the checks during the correctness review

All on one overloaded machine, in builds with assertions, during the correctness review. A commit names the product's code.
[Another entry](promise-check.md) has the runs of release 0.1, whose data path has since been replaced.

| Commit | Seed | Load | Layout and faults | Faults | Operations | Verdict |
|---|---|---|---|---|---|---|
| `bcd55c4` | 1 | 2 min | | 24 | 53,425 | all kept |
| `39d4b53` | 14 | 2 min | a directory | 16 | 12,092 | all kept |
| `7a8946b` | 15 | 3 min | four acceptors, no TLS; many old disks | 32 | 50,384 | all kept |
| `1fcd977` | 16 | 15 min | four acceptors | 122 | 349,462 | all kept |
| `1fcd977` | 17 | 40 s | disasters | 8 | 8,700 | all kept |
| `056a555` | 18 | 2 min | only wrong clocks | 18 | 13,655 | all kept |
| `056a555` | 19 | 3 min | wrong clocks, kills, pauses, partitions | 51 | 82,811 | **[one time refused](bugs/fast-clock-refuses-times.md)**, since fixed |
| `056a555` | 1, twice | 2 min | | 20; 21 | 40,698; 76,108 | all kept |
| `bbfec0a` | 1 | 2 min | a load average of 230 on 32 cores | 13 | 4,745 | **11 branches were not examined within 120 s** |
| `bbfec0a` | 20 | 90 s | the same load; a directory, disasters | 17 | 6,334 | **4 examinations of a branch took over 120 s** |
| `bbfec0a` | 1 | 2 min | the same load | 13 | 3,545 | all kept |
| `056a555` | 1 | 2 min | beside that one, as a control | 13 | 5,453 | all kept |
| `03e21f8` | 51 | 1 h | a load average of about 110 | 487 | 570,081 | all kept |

The control was about as starved, so we blame the machine for those timeouts. `bbfec0a` has had no run on an idle one.

Seed 31 was run twice on `a0d5404`, for two minutes. At a load average of 200, **no page was read within 1.5 s during an outage of two
acceptors**, which breaks the fifth promise. Such reads also timed out under no fault. At 110, all was kept in 11,444 operations.
Three more short runs, between `a89d28d` and `03e21f8`, failed by timeouts at load averages of 150 to 270: two in that way, and one in its last examination.
After a rescue, seed 3832663425 had **two examinations take over 120 s** at 230, partly through [an open bug](bugs/cleanup-waits-for-lost-acceptors.md).

A second check was written from [the list of promises](../docs/promises.md) alone, and is not in the repository. It also hangs disks and drops unsynced writes. Its
runs of six minutes:

| Commit | Seed | Layout | Faults | Operations | Violations |
|---|---|---|---|---|---|
| `bcd55c4` | 101 | TLS, roomy limits | 54 | 65,094 | 0 |
| `69a2117` | 102 | four acceptors, roomy limits | 88 | 71,677 | 0 |
| `7a8946b` | 105 | TLS | 77 | 32,248 | 0 |
| `1fcd977` | 107 | TLS, four acceptors | 134 | 33,158 | 0 |
| `056a555` | 104 | | 118 | 51,982 | 0 |
| `bbfec0a` | 111 | TLS, four acceptors, roomy limits | 85 | 53,537 | 0 |

Then ten minutes in each of its eight layouts, side by side, on a release build of `44a2cd9`. Only with the odd seeds did a power cut
also clear the acceptor's memory, so that it started as suspect. No commit was lost, and no answer was wrong.

| Seeds | Faults | Operations | Violations |
|---|---|---|---|
| 200, 202, 204, 206 | 573 | 267,327 | 0 |
| 201, 205, 207 | 355 | 192,317 | 0 |
| 203 | 112 | 28,363 | **2: [service did not return](bugs/reboot-beside-a-lost-disk.md)**, which ended the run before its last audits |

And the same on `25f19ca`, three at a time:

| Seeds | Faults | Operations | Violations |
|---|---|---|---|
| 300, 302, 304, 306 | 634 | 327,880 | 0 |
| 301, 303, 305, 307 | 572 | 301,780 | 0 |

And on three later commits. Again no commit was lost, and no answer was wrong.

| Commit | Seeds | Faults | Operations | Violations |
|---|---|---|---|---|
| `a89d28d` | 400 to 407 | 1,159 | 635,019 | 0 |
| `03e21f8` | 500, 502 to 506 | 1,052 | 601,884 | 0 |
| | 501 | 175 | 106,667 | **1: `CREATE DATABASE` gave an internal error** as its host's disk was filled. Stock Postgres gives the same one on a full disk |
| | 507 | 18 | 41,939 | **1: [a reboot beside a lost disk](bugs/reboot-beside-a-lost-disk.md)**, which ended the run before its last audits |
| `f960da3` | 600, 601 | 294 | 142,715 | 0 |

On `03e21f8` all of `make test-distributed` passed, and directories written by `83129c8` and `25f19ca` were read back. `make planted-bugs` passed
on `1576fc4`. The fuzzer has had no run of an hour. It stopped twice, at seeds [5102](bugs/fuzzer-read-sizes-before-exits.md) and
[5126](bugs/fuzzer-met-an-internal-error-of-postgres.md), each time for something that stock Postgres does too. The next 16 seeds passed on `789593e`.
A million seeds of the simulations of old disks, old catalogs and resumed machines found nothing, before one later change to the consensus crate.

After further fixes:

| Commit | Seeds | Faults | Operations | Violations |
|---|---|---|---|---|
| `f960da3` | 702, 704 to 707 | 656 | 247,228 | 0 |
| | 703 | 95 | 76,282 | **2: a reboot beside a lost disk**, which ended the run before its last audits |
| `5bd7aad` | 800 to 802, 804 to 807, 811 | 1,170 | 588,376 | 0 |
| | 803 | 90 | 43,663 | **1: likewise** |
| `ade9f19` | 900 to 904 | 730 | 383,794 | 0 |
| | 905 | 75 | 47,915 | **1: `CLUSTER` failed once with "missing chunk number 0 for toast value"**, just after the table's rows were replaced. Later audits were right. Stock Postgres 15.18 gives that error for the same statements, if another session with an older snapshot commits DDL meanwhile, as one did here |
| `60a6ce1` | 1000, 1001 | 288 | 138,459 | 0 |
| | 1102 to 1107 | 958 | 455,368 | 0 |

On `f960da3` the fuzzer passed seeds 6000 to 6032, 47,814 steps in 50 minutes. Seven short runs of `make promises` were repeated there, at load
averages of 70 to 240. Seeds 1 and 18 kept all. Seeds 31, 41 and 42 timed out again while their nodes waited for processors. In seed 19 no read
by time succeeded, since hosts' wrong clocks [had them refused](bugs/check-demanded-an-ambiguous-time.md). Seed 3846856226 timed out, and found [a bug](bugs/forgotten-branch-stops-forks.md).
Seeds 31, 41, 42 and 3846856226 then ran once more on `60a6ce1`, with nothing else on the machine, and kept all: 66 faults and 104,978 operations.
On `5bd7aad` directories written by `83129c8` and `f960da3` were read back. On `ade9f19`, `make test-distributed` passed 495 of 496 tests, and the other
found [a bug](bugs/controller-served-before-its-roster.md) that is now fixed.

On `60a6ce1` the fuzzer passed seeds 41701 to 41717, 22,734 steps in 15 minutes, after a first start had met a full disk. **`make planted-bugs` failed there**, at a load
average of about 180: the check missed `acknowledge-on-send`. That bug shows only if commits are under way as a blackout begins, and none had been acknowledged
just before one. Six more seeds were run to measure that: five caught it, and one missed it in the same way. The script's other steps were run by themselves, and passed.

## At the end of the review

Everything ran once on `16b7321`, side by side, at a mean load average of about 160 on 32 cores. **Two fixes came after it**, in `0e8c33a`: the check of a put on S3, and
that of an old tail in a rescue. No run on either commit lost a commit or gave a wrong answer.

| Commit | Check | Faults | Operations | Result |
|---|---|---|---|---|
| `16b7321` | the second check, seeds 1200 to 1207 | 1,086 | 553,461 | no violation |
| | `make promises`, seed 1200, an hour | 442 | 114,118 | **promise 5 broken: in 3 of 14 outages of two acceptors, no page was read in time.** The load average was over 210 each time, and hardly any such read succeeded in the minutes around them either. All else was kept |
| | `make fuzz`, an hour | | 85,698 steps | 59 seeds passed |
| | `make test`, `make test-distributed`, `make planted-bugs`, `make demo` | | | 1,259 and 518 tests passed, and so did the other two |
| | a million seeds of the simulations | | | nothing found |
| | directories written by `83129c8` and `60a6ce1` | | | read back |
| `0e8c33a` | the second check, seeds 1300 to 1302, 1304, 1305, 1307 | 843 | 471,821 | no violation |
| | seed 1303 | 108 | 84,323 | **1: a member of etcd 3.4.23 panicked** in its own logging, after all three had been paused for 15 s |
| | seed 1306 | 149 | 72,878 | **1: `CLUSTER` failed once with "missing chunk"**. The record fits seed 905's cause, which is not proved |
| | `make promises` on S3, seed 1310, ten minutes | 86 | 18,257 | all kept |
| | seed 1311, 20 s and a power cut | 4 | 7,727 | all kept |

## Before the fixes

On `83129c8`, before the fixes, `make promises` fails under an old disk with no witness, a lost mount, and repeated deletions, and in
each disaster but the reboot. [Some of that commit's bugs](bugs/check-steered-round-bugs.md) show only in other tests.

## For release 0.2

These ran on one machine with 32 cores. The *second check* was written from the first 92 promises alone, and is not in the repository.
It also hangs disks and drops unsynced writes.

| Commit | Check | Faults | Operations | Result |
|---|---|---|---|---|
| `e84e156` | the second check, in four of its eight layouts | 175 | 102,974 | **2 failed**: a branch [waited for `silt node vouch`](../docs/known-issues.md), and the check took a clean stop for a crash |
| `e84e156` | `make promises`, ten minutes, with up to 320 runnable processes | 69 | 48,621 | **failed**: no page was read within 1.5 s during one loss of the majority |
| `e84e156` | `make fuzz`, ten minutes | | 12,634 steps | passed |
| `e6f5807` | `make fuzz`, an hour | | 31 rounds | **2 failed**, through [a fault](../journal/bugs/init-fork-that-nobody-logged.md) that is now mended |

## With forwarders, early starts and cluster version 8

All of these shared 32 cores with builds and other tests, at load averages of 115 to 240. A *weight* is the niceness of the run's sessions (`/proc/PID/autogroup`). The last six kept their data in memory.

| Commit | Check | Weight | Operations | Result |
|---|---|---|---|---|
| earlier ones | `make promises`, two seeds | 0 | 3,678 | **both failed**: no page was read, with or without a fault, service did not return, and in one computes ended |
| an earlier one | the upgrade from 0.3 | 0 | 97,168 | **failed**: one run timed out, after 242 page misses of 95 ms each |
| `a013ef6a` | `make promises SEED=1`, on disk | -10 | | **ended by hand** after 90 s without a page read |
| `a013ef6a` | `make promises SEED=1` | -10 | 6,602 | all kept, with only 28 pages read |
| `a013ef6a` | the upgrade from 0.3, seed 2 | -20 | 146,614 | **failed**: five runs timed out and two computes did not start, within a minute in which the machine stalled. Hosts of both releases then took 5 to 15 s to start a compute |
| `b6420da5` | `make rolling-upgrade SEED=1` | -20 | 88,171 | **failed** by [a fault of the checker](bugs/check-demanded-a-commit-in-flight.md). The corrected checker passes that record |
| `b6420da5` | `make promises SEED=1` | -20 | 18,921 | all kept |
| `b6420da5` | the upgrade from 0.3, seed 2 | -20 | 192,028 | all kept |
| `b6420da5` | `aimed-kill` and `aimed-pause`, seed 11, 90 s | 0 | 2,975 | all kept |

The kernel's `schedstat` showed the starvation. At a weight of -10, the nodes' threads waited for a processor about 30 to 70 times as long as they ran, and the median read of a page took 926 ms if it ended within its 1.5 s at all.
At -20, in the upgrade's lighter load, they waited one to two times as long as they ran, and that read took 77 ms.

## The upgrade from `b6066dac` to cluster version 9

`silt-promises local --upgrade-from`, with seed 1 and release builds of `b6066dac` and `530f0e84`. It upgraded node by node, went back twice, and finished.

| Run | Outcome |
|---|---|
| Beside the whole test suite, at a load of over 200 on a machine that lost half of its time to its host | It stopped after four restarts, with nothing lost or wrong. etcd took up to 3.4 s, so two runs timed out, and an acceptor needed 80 s to register its disk, which `silt upgrade wait` did not outlast. |
| Beside one build | All 14 promises were kept, through 46 faults and 67,472 commits. |
