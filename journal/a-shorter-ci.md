# A shorter CI

## The problem

`.ci/run` took 25 to 56 minutes on 32 cores. Its seven stages ran in series, ten clusters ran at once, and only one stage's time was on record.
The goal is 15 minutes from a fresh clone, with no test dropped or weakened.

All figures below are from 32 cores at a load average of 60 to 200, since others were compiling. Counts and bytes are sound.
Processor seconds are inflated, and wall times more so. [`scripts/test-cost.py`](../scripts/test-cost.py) measured each test.

## What the tests cost

One whole run, after the first two steps below:

| Tests | Count | Seconds, summed | Processor seconds | Written |
|---|---|---|---|---|
| end-to-end | 1,033 | 14,990 | 10,240 | 175 GiB |
| the median of those | | 7.9 | 6.1 | 71 MiB |
| unit and simulation | 1,146 | 5,960 | 2,200 | 26 GiB |
| conformance | 8 | 1,390 | 1,220 | 61 GiB |

A cluster keeps 0.7 to 0.8 cores busy, and it had three reserved. In two tests that were profiled, Postgres itself took 80% and 48% of the
processor time, and Silt's own code 7% and 14%. So the tests can be packed closer, but a faster Silt would hardly shorten them.

## The steps

| Step | Gain by itself |
|---|---|
| 2 MiB segments in the acceptors' journals | 126 MiB less for each cluster. A short test writes 49 MiB, and one on default segments 177 |
| the nodes' `TMPDIR` in memory | 87 MiB less for each `initdb`, as measured earlier with a release build |
| the controller, `silt` and `silt-bench` unoptimized in tests | the controller took 20 processor minutes at level 1 before any boxing, and takes a little over 2 at level 0 |
| no debug information in CI | not measured |
| 20 tests at once, not 10 | by arithmetic, half the time of `make test` |
| the longest tests first | by arithmetic, up to two minutes of an idle tail: the simulations and the benchmarks came late in the alphabet |
| the linter, the packages for tests and Postgres's suites beside the build | their whole time; the build uses few cores while it compiles the controller |
| two chains of later stages beside `make test` | their whole time, if each is shorter than `make test` |
| a small benchmark in the test of an operator's certificate | 24 processor seconds and 0.3 GiB, not 403 and 6.7 |

The durability tests, the test of a damaged journal, the regression suite and the check of the promises keep default segments. `silt-promises` and `silt-fuzz` stay optimized,
so that their workloads do not change. The small segments are a planted switch, and no option, so a release build has no trace of them.

`make` runs the stages, because a shell starts its background jobs with SIGINT ignored, and tests send that signal.

## The result: 20.5 minutes, not 15

One run of `1e9e9e24`, from a fresh clone on 32 otherwise idle cores of an Intel Xeon at 2.8 GHz, with the packages installed. It passed, in 1,232 s.

| Step in series | Seconds | Beside it |
|---|---|---|
| the build | 314 | the linter, 257 |
| `make test`: 2,234 tests, 20 at once | 768 | the newest Postgres, 228, and etcd with S3, 69; conformance, 430, and the fuzzer, 93 |
| the check of the promises | 149 | the rolling upgrade, 148 |

**What is left is processor time.** The load stayed between 44 and 82 during the tests, so more at once would gain nothing. The tests and conformance take about 13,000 processor seconds, which is
7 minutes of all 32 cores, and the build and the last step add 8 in which many are idle. To reach 15 minutes, the tests must get cheaper, or the controller must compile in parallel
with the other crates. Neither was tried.

## What cannot run side by side

The first whole run shared its machine with other work, at a load of 150 to 250. The check of the promises then failed "service returns": all its nodes are in one of the kernel's scheduling groups, while
each node of a test's cluster has its own, so the check got one or two cores of the eight that it needs. With the same seed at a load of 35 it kept every promise.
So it and the rolling upgrade run after the other stages, as they did before. That adds their whole time to the run.

## The release build is not halved

It took 208 s on a quiet machine: 52 until the controller starts, 46 in its front end, and 109 in `silt`, which compiled every role's futures.

| Tried | Result |
|---|---|
| each role's `run` returns a boxed future | `silt` has 8.8 MB of machine code, not 25. The controller has 17, not 14, and now ends last. About 170 s, estimated from those sizes |
| `build.rs` watches only its own worktree's references | another worktree's commit rebuilds nothing |
| etcd's futures and the dialing of a peer are boxed | kept, but its gain was not measured by itself; the whole program is 1% smaller |
| the futures of `Rows` are boxed too | 139 processor seconds for the controller, against 128. Dropped |

The guess was that a few shared futures make the controller slow to compile. It was wrong for `Rows`. Half of the front end is rustc's walk over
generic instances, and a profile of the front end shows mostly proofs that futures are `Send`. A quarter of the program's code is 48,000 copies of drop glue.
What is left to try is more code generation units for the controller, and splitting it into crates, which its circular imports prevent today.

## Tests that depended on time

| Test | Before | Now |
|---|---|---|
| four in `log::reboots` and `log::places` | a start and a commit within 10 s | every timeout of a call of 10 s or more is endless, and they must end within 10 s of a clock that slows down with the machine |
| two forks in `control_plane::single_failures` | within 25 s | the same, and the client stops retrying after 25 s |
| the cleanup in `log::rescue` | within 5 s | it counts no wait for a quorum; without the fix it counts 62 |
| the brief pause in `branches::asynchronous_commits` | skipped its assertion after 6 s | always asserts |
| the open bug in `log::reboots` | expected a timeout of 3 s | expects the acceptor to log that it waits for the dead peer alone, and then no commit for 3 s |

Endless calls alone missed a chain of short waits that adds up to between 10 and 120 s. So that clock ticks a hundred times, and each tick takes 100 ms,
or as long as starting a program and flushing a file take. A start and a commit took 0.5 s at a load of 40.

Breaking the product on purpose showed that the two forks had stopped testing anything. Acceptors now place a position whose WAL they hold,
so no page server was asked. They now fork at a trimmed position too, and fail if the controller waits for the frozen server.
