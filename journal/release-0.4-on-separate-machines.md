# Release 0.4 on separate machines

**The questions.** Each is beyond one machine of 32 cores.

1. What is the excess of the full fleet, 2,000 tenants of 10 MB to 10 GB over 1,000 runs, with the forwarder and the early start? [Release 0.3](where-the-time-goes.md) had 1,198 / 4,036 ms.
   One machine holds a twentieth of those tenants, and its roles share a page cache. It needs the same 14 machines, or 11 with page servers on the hosts' machines.
2. Does a dense tenant of over 40 GB, which no page server can hold, split under writes and pull-request runs with every row right? The largest split so far was of 1 GiB of sparse pages.
   It needs eight page servers with disks of their own, and hosts that can scan the tenant five times.
3. Do 50 busy primaries keep 95% of their rate beside 60,000 runs an hour and 40,000 tenants, through the loss of a zone? [Capacity](../docs/capacity.md) extrapolates that they need 170 cores, and twice that with slack.

**The answers.** The fleet misses its p99 four times over. The splits kept every row. The primaries miss their 95%.

## The machines

Virtual machines with AMD EPYC processors and 24 GB of free disk, joined by tunnels that use their own cores, with TLS and etcd. `scripts/bench-cluster.sh` started the roles, and a loop read each machine's `/proc/stat` every 5 s.
**They were noisy.** Most lost under 8% of their time to other guests, but in each cluster some lost 20% to 55%, for seconds or for a whole turn. Several of these clusters ran at once.
`2f0ebad9` is from before the forwarder answered a lone `BEGIN` and before fills took scattered pages; `27b47697` has both. [The reports](results/release-0.4-on-separate-machines.jsonl) have the rest.

## The full fleet

`pr-run --fleet --quiet 30s`, with a page cache of 4 GiB and S3 20 ms away. Controllers, acceptors and page servers had three machines of 4 cores each, and compute hosts three of 8.
Each column is one turn with its own seed. Times are p50 / p99 in ms. No run failed, no answer was wrong, and the busiest primary kept its rate.

| | Release 0.3 | `2f0ebad9` | `27b47697` |
|---|---|---|---|
| Machines | first set | first set | second set |
| Stock Postgres was timed | afterwards | afterwards | beside the runs, on three cores of its own |
| Round trip | 1.7 / 8.3 | 1.4 / 7.5 | 1.7 / 9.0 |
| Stock's excess over itself, p99 | 28 | 9 | 91 |
| **Excess** | **439 / 1,820** | **224 / 1,455** | **42 / 1,090** |
| with the first runs of tenants that are only in S3 | 449 / 1,820 | 236 / 1,455 | 65 / 1,116 |
| of tenants of up to 20 MB | 399 / 1,582 | 176 / 1,162 | −4 / 583 |
| of the 10 GB tenant | 562 / 2,453 | 392 / 1,052 | 377 / 1,395 |
| The worst first run of a large tenant that is only in S3 | 3,957 | 5,038 | 7,218 |
| A run's whole wait | 820 / 2,172 | 566 / 1,713 | 610 / 1,726 |
| The same SQL on stock Postgres | 281 / 599 | 245 / 752 | 403 / 1,243 |
| Waiting for quorum rounds | 168 / 548 | 19 / 78 | 19 / 44 |
| Waiting for page servers | 72 / 621 | 85 / 470 | 70 / 961 |
| how many misses | 16 / 89 | 22 / 112 | 15 / 87 |
| The busiest primary's commit p99, with runs and without | 11.5, 7.3 | 13.7, 6.5 | 11.6, 27 |

- **Most of release 0.3's 1,198 / 4,036 was its machines.** On these it had 439 / 1,820. Against that, `2f0ebad9` halves the median, mostly by waiting for 10 quorum rounds in place of 106.
- **The third column's median is not all the code's gain.** Its whole wait is no shorter than the second's, on a slower network. Stock Postgres was slower too, and a quarter of its time is allowed.
  Timing it afterwards, on an idle cluster, is harsher than the target's definition.
- **The second column's tail is one machine's.** Of its 20 slowest runs, 19 were on one host, nearly all in the half minute in which that lost 11% to 36% of its time.
- **The third column's tail is misses.** Of its 20 slowest runs, 18 were of the two busy tenants over 1 GB, with 59 to 96 misses of 7 to 19 ms each. In the second column a miss took about 4 ms.
  Fills fetched 1,651 pages a run in place of 1,172, and two page servers lost 6% and 7% of their time. These two causes were not told apart, **so a regression is not ruled out.**

### Worse turns

| Turn | Excess | What was wrong |
|---|---|---|
| `27b47697` on the first set | 160 / 2,439 | One compute host lost 43% of its time throughout, and had all 20 slowest runs. The primary reached 14,100 records a second, which fails the benchmark. |
| `2f0ebad9` with page servers on the hosts' machines | −84 / 1,219 | The client's machine lost 13% of its time during the runs, and stock Postgres took 674 ms afterwards. So that median means nothing. |
| `27b47697` in that layout | not known | Its machines were given back before it wrote its report. It had printed its slowest runs, with an excess of 2 s and more. Their misses took 15 to 50 ms each. Their own host was quiet, but another machine lost half of its time from about then on, and its page server may have served them. |

The counts of that layout's first turn hold: 0.004 misses a run left their machine, and a run waited 9 / 241 ms for page servers.

## A dense tenant splits

`split-dense.py` loaded 50 million rows, 42.1 GB, into one shard. They took 16 GB of layers, and each of eight page servers had a cache of 8 GiB, so the owner kept 6.4 GiB.
Each row follows from a formula, and a row that was changed by hand failed the check. Object storage was SeaweedFS 4.18 on seven machines, 20 ms away, since no machine had the disk for it.
Eight writers updated scattered rows, and `silt run` made 6,000 runs an hour.

| | `2f0ebad9` | `27b47697` |
|---|---|---|
| Shards | 1, 2, 4, 8, 16 | 1, 2, 4, 8 |
| Page servers killed meanwhile | none | 11 times, each for 3 s |
| Seconds for each split | 60, 41, 39, 41 | 112, 35, 68 |
| Splits that failed at a kill, and were asked for again | | 2 |
| Runs; failed; the longest wait | 552; 0; 4.5 s | no run failed; 2.2 s among the last 227 |
| The longest transaction | 2.9 s | 2.6 s, beside those |
| Every row was right at the head, and at an LSN before each split | yes | yes |
| And after a cleanup had rewritten the layers | yes, before the old ones were deleted; a scrub passed afterwards | yes, after the old ones were deleted and the page servers' disks emptied |

- **Neither turn ran the script to its end.** In the first, its five scans shared one host, [which was then taken for broken](bugs/cache-stores-took-every-thread.md). The second ended at the first split that failed, which the script does not repeat.
  Both were finished by hand with the script's checks, with each scan on a host of its own whose page cache was in memory. Only the second turn's last three LSNs were held against exactly what each writer had been told.
  At the other LSNs before a split, the count of steps was within five of the total that was noted just afterwards.
- **With the fix, nine scans on one host's disk** ran for five minutes, and the host had at most 303 threads in place of 636. It was not taken out, though twice one link hung for up to a second. They were stopped before their end.
- The writers made 130 updates a second while one server held the tenant in part, and 1,140 over the whole turn. Nothing near 20,000 was tried.
- **The first cleanup after a split reads the shared layers once for each shard.** With 16 shards its progress counted 16 times the tenant's size, and page servers received 170 GB in 15 minutes.
  It then failed on a request to object storage that timed out, and ended in the background within five more. Stored bytes went from 16 GB to 31, and then to 14.7. Skipping the blocks of other shards would end that.

**One branch loads 73 MB/s of WAL, where the goal is 200.** That is `bench bulk --bytes 21GB --writers 6` on `2f0ebad9` with the test S3 server. Forks of its head answered in 0.8 s at the median and 2.5 s at most.
The script's two loads reached 72 and 69 MB/s. The host lost 15% to 34% of its time, and page servers slowed its writes 144,000 times. The owner uploaded 31 GB for 23 GB of WAL.

## Fifty primaries and a lost zone

[Capacity](../docs/capacity.md) has the table. The clusters had 408 cores, and 48 more for clients and the test S3 server. One client's machine cannot drive that much, so each primary had a benchmark of its own, five on a machine:

```text
failover --faults align,before,zone,still,healed,later --outage 29s --recovery 1s --rate RATE --tenants 1 --largest ROWS --quiet 15s
```

The rates fall with a tenant's rank and add up to 60,000, and the rows are 6,000 to 30,000. The fault script only waited: for all benchmarks at `align`, and for the cut at `zone`. So the other names are periods of 30 s.
A transaction has about 43.5 records, so the full rate is 23,000 a second.

| | First turn | Second turn | Third turn |
|---|---|---|---|
| Commit; primaries connect | `2f0ebad9`; directly | `2f0ebad9`; directly | `27b47697`; through forwarders |
| Object storage | SeaweedFS | the test server | the test server |
| Transactions a second before the cut, during it, and just after | 15,500; 9,600; 11,800 | 17,800; 11,800; 16,600 | 19,400; 16,900; 18,400 |
| Primaries that moved; the slowest of their starts | 16; 24 s | 18; 7.0 s | 10; 0.9 s |
| The longest pause of a primary | 27 s | 13.6 s | 4.3 s |
| The longest wait of a run, from the cut on | 64 s | 15 s | 8.4 s |
| Runs; failed | 2,965; 5 | 2,899; 6 | 3,024; 18 |
| Primaries with a writer that could not reconnect for a minute | 1 | 0 | 1 |

- **In the first turn object storage was overloaded.** Puts to its one gateway timed out after 30 s before the cut. The second turn changed only that, and the third also had other machines.
- **Every failed run was on a host that was cut off**, as those hosts' logs show. Its client hung until the network healed. So it ended in a later period, and the benchmark counts it as failed elsewhere.
- **Primaries miss their rate before any fault**, though no node's machine computed for over 55% of its time. The median primary had 88% in the third turn, and the slowest 21%.
  The hottest row takes a sixth to a fifth of the transactions, which saturates it once its lock is held for 10 ms, and a round trip took 2 to 6 ms. That is arithmetic: stock Postgres was not run beside them.
- **A start waits if its shard's owner is lost too.** The slow starts spent their time opening the timeline, presumably while another page server ingested the WAL since the last upload. A shard under 1 GiB has no standby.
- The writer that could not reconnect was not traced. The benchmark puts no time limit on one attempt, so it may have been connecting to the lost zone at the cut.
- Creating 40,000 tenants took 161 to 206 s, where release 0.2 took 63 s with another client. In two turns 355 and 31 of those requests failed with an error of object storage, and were not repeated.

## Wrong guesses

- That timing stock Postgres afterwards is the safe way on noisy machines. It only moves the noise to one side.
- That the first risk in a large split is a wrong row. What broke was the host that read the rows back.
