# What an idle fleet costs, and what a failure does

`silt bench fleet` makes 40,000 tenants and 100,000 branches through the API, 5,000 of them in one
tenant, and writes 2,000 once. All figures are from release builds on one virtual machine with 8 AMD
EPYC cores, with the embedded catalog. Memory is the anonymous resident memory of three acceptors and
two page servers together, against the same processes before the fleet was made.

## Memory

| Version | Growth | For each branch (goal: 1,000 bytes) |
|---|---|---|
| As it was | 245 MB | 2,450 bytes |
| A closed timeline's cached blocks leave memory, and freed memory goes back to the system | 262 MB | |
| And no transparent huge pages | 100 MB | |
| The same at full size, with the default timers | 99 MB | about 990 bytes |
| And with timers of ten seconds, weighed sooner | 133 MB | **1,330 bytes** |

The second and third rows come from 2,000 written branches in a smaller fleet. An unwritten branch
cost nothing in any run, since storage nodes never hear of it.

The first guess was the cache, and mending that alone changed nothing. It was huge pages: the
allocator asks for them, and a few live bytes then keep 2 MB. Storage nodes now turn them off.
`silt bench pages` did not suffer: 0.61 and 0.73 of a bare server without them, 0.62 and 0.65 with.

What was left was mostly not per branch. With 1,000 written branches instead of 2,000 the growth was
no smaller (116 MB, on a busier machine). Nearly all of it was in the allocator's own region. Each
thread owns some pages there, and only that thread can give them back. A page server has 17 workers,
and they were asleep by the time that another thread freed their timelines. Now a runtime that has
been idle for five seconds wakes each of its workers to do so.

| 2,000 written branches, short timers | Acceptors | Page servers | Growth in all |
|---|---|---|---|
| Empty | 11 to 14 MB | 9 or 10 MB | |
| One thread gives memory back | 23, 23, 24 MB | 63, 73 MB | 146 MB |
| Every thread does | 18, 16, 15 MB | 18, 16 MB | **26 MB** |

## No I/O, until there is something to free

With timers cut to seconds, idle storage nodes read and wrote 0 bytes. With the default timers the
benchmark waited twenty minutes for the last timeline to leave memory, and gave up. It looked like a
leak. But a written branch was due for cleanup eight times during its history window, and each time a
page server opened it to find where the window ends. With 2,000 of them that is one every 40 s, and
each stays for five minutes. For a while the benchmark let 1% be awake. It lets none again.

The catalog did not know how old a timeline's history is. The simplest cure is for each upload to
queue a cleanup for a window later. But 6,000 branches an hour could then leave a million tasks behind
them, and a shortened window would find its tasks days away. So a row of *milestones* keeps the last
upload of each eighth of the window, and the time of the one task that is queued, for when the oldest
expires. A branch that is written once is opened once more, a week later, and deleting it deletes the
task. Milestones also carry the horizon past what follows a last commit, such as a vacuum, which would
otherwise look overdue at every later visit.

The price: log that acceptors had moved to object storage, and that a page server then uploaded
unasked, is discarded by the next upload or cleanup. On a branch that falls idle just then it can
stay for a window, where it used to stay for an eighth of one.

## The rest

| With short timers | First version | Last |
|---|---|---|
| Tenants made a second, 16 at once | 3,227 | 3,129 |
| Forks a second, 16 at once | 4,372 | 2,960 |
| Slowest node from its start to a sleeping branch's answer (goal: 5 s) | 0.44 s | 0.60 s |
| The main job's median wait, full over empty (goal: 1.2) | 1.11 | 0.99 |
| Its p99 of excess, full over empty (goal: 1.2) | 1.17 | 0.91 |

The main job had only 100 runs on each side, so its p99 is little more than its worst run. The run
with 1,000 was the one that gave up waiting.

With etcd and 40,000 tenants, a page server was killed. All its 20,028 shards had new owners 22 s
later, on a machine that was overloaded with other work. Awake tenants do not wait for that.

## At full size, on `28d9033`

With the default timers and 750 runs on each side. The reports of this and the last section are in
[`fleet-and-failover.jsonl`](results/fleet-and-failover.jsonl).

| | Measured | Goal |
|---|---|---|
| Memory for each idle branch | **275 bytes** (66 MB empty, 94 MB full) | 1,000 |
| The same growth, charged to the written ones alone | 14 KB | |
| Timelines in memory; bytes read or written in 30 s | none; 0 | none; 0 |
| Slowest node from its start to a sleeping branch's answer | 0.31 s | 5 s |
| The main job's median wait, full over empty | 0.76 (116 over 153 ms) | 1.2 |
| Its p99 of excess, full over empty | 0.18 (172 over 933 ms) | 1.2 |

A full cluster is not faster. The machine was slower during the first job, and eleven runs that
arrived together made its p99. The ratios show no cost of the fleet, but could not show a small one.
A trial on `f31976e` gave 293 bytes and no I/O, and ratios of 1.4 from 20 runs, with another benchmark
running on the same machine.

## Failover

`silt bench failover` kills and then freezes each of the five storage nodes in turn, during the main
job, while four more tenants commit every 10 ms and read pages that their computes have never had.

| | 400 runs at 6,000 an hour | 900 at 20,000, with the hosts' page cache |
|---|---|---|
| Slowest commit while all was calm | 15 ms | 33 ms |
| Most delay to a commit from an acceptor (goal: 50 ms) | 26 ms | 16 ms |
| Slowest read with a page server killed or restarting | 39 ms | 11 ms |
| Slowest read with one frozen (goal: 5 s) | 1,004 ms | 17 ms |
| The most excess of any run (goal: 5 s) | 2,744 ms | 1,912 ms |
| Failed queries, wrong answers | none | none |

The 17 ms is too good: a frozen server takes a second to notice, so the host must have read those
pages ahead. The benchmark's goal therefore now counts the slowest run as well.

A run between these two ended early: a killed acceptor could not start, because an outgoing
connection had taken its port. That machine gives out ports from 16,384 up, so `silt up` now stays
below.

### At the peak

On `28d9033`, a closed loop finished 64,820 runs an hour on the 8 cores. Failover then ran for two
minutes at three shares of that, highest first, with each node out for 4 s.

| Runs an hour | 55,000 | 45,000 | 45,000, no faults | 36,000 |
|---|---|---|---|---|
| Most delay to a commit from an acceptor (goal: 50 ms) | 19 ms | 26 ms | | 15 ms |
| Slowest read of an awake tenant with a page server out or returning | 50 ms | 14 ms | | 11 ms |
| The most excess of any run (goal: 5 s) | **infinite** | **6.2 s** | 1.8 s | 2.6 s |
| Runs told to retry later | **66 of 1,833** | none | none | none |
| Failed queries, wrong answers | none | none | none | none |

So **the benchmark's goals hold at 36,000 an hour, and one is missed at 45,000**, which the machine
sustains without faults. There the ten worst runs spent 5 to 6 s connecting, most likely in the host's
line for processors. They were due in the first half minute, when only acceptors had been struck. The
four probing tenants and the restarted nodes take processors that such a rate does not leave; the
shares of the two were not separated. 55,000 is too much anyway: a slightly earlier build turned away
133 of 1,666 runs at 50,000 with no faults, and 54 with them.

A still earlier build, on a slower machine, missed both goals at 85% of its peak, with 66 ms and 5.9 s.
Its slowest commit, 103 ms, came while all was calm.
