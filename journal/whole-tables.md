# Tables that forks read in scattered places are cached whole

**The problem.** The slowest runs [waited for 50 to 60 misses in series](the-rest-of-a-run.md), even with a host's cache of 4 GiB, which could have held their tenant of 750 MB five times.

**Method.** A temporary patch logged each miss with its relation and with the versions that the cache had of that page, and each batch of each fill. The job was
`far.sh bench pr-run --fleet --tenants 100 --size 750MB --runs 150 --seed 6501` on release builds, once before and once after. The machine's 32 cores had a load average of 100 to 200,
so **only counts are given, and no excess was measured**. On an idle machine fills and Postgres may overtake each other differently. The counts include each run's untimed audit. No answer was wrong.

## What the misses were

| Mean misses of a run on the largest tenant, 14 runs | Before | After |
|---|---|---|
| Pages of tables that the host had never had | 38.2 | 4.5 |
| Pages of tables that were on their way, after such a miss | 7.8 | 1.5 |
| Pages of tables and indexes that it had for another LSN | 5.5 | 3.2 |
| Transaction status and catalogs | 3.8 | 1.1 |

We had expected changed pages, or lists of changes that were too coarse. But a fill took relations only up to 2% of the cache, and the table of pull requests alone no longer fitted beside its indexes.
The busiest tenant, of 83 MB, was just over that limit too, and missed 25 to 45 pages of its comments in each run until an index build happened to scan them.

Forks of the past and forks of forks missed no more than forks of the head. Three runs of 150 spilled over to a host without their pages, all within one second in which the machine was overloaded. So placement was left alone.

**Every start also missed two or three pages in series before Postgres was ready:** the last pages of `pg_xact` and of the two arrays in `pg_multixact`. A busy primary has always changed them, and they are often new, so no profile has them.

## The options

| Option | |
|---|---|
| Raise the limit on small relations | The first fork of every large tenant would pay, though most suites read the same rows each time and the profile has those |
| More credit for each miss | A cache that works has no misses, so it would earn nothing with which to stay current |
| A fill that outlives its compute, or follows the primary | It would read with no lease, perhaps of a deleted or evicted tenant. About six of this benchmark's short forks were enough without it |
| Count whole tables as read | They would evict what other tenants have read |
| Only while the cache has free room | A host that has run for a day has none |
| **A stretch for each page that only one compute read, in free room or that of filled pages unused for an hour** | [The rules](../docs/internals/page-cache.md#scattered-reads). It only chooses keys for the existing fill, so what makes a cached page right is unchanged |

The numbers 1,024 and 128 were chosen so that 40 lookups pay for a table of 300 MB and for what a primary changes in it between two forks. No others were tried.

## What each change gained

| Misses of a run, p50 / p90 / worst | Before | After |
|---|---|---|
| The largest tenant | 53 / 64 / 69 | **5 / 28 / 30** |
| All runs | 3 / 46 / 71 | 2 / 15 / 54 |
| All runs, mean | 11.3 | 5.9 |
| With a cache of 75 MB, 80 runs of seed 6502, side by side | 24 / 90 / 211 | 24 / 70 / 130 |

These have two changes. The first three rows of the earlier table are the whole tables' gain. Most of its last row is that of the second change: the host now asks for the pages of transaction status in one request, as soon as it has the counters.

**With 75 MB nothing fits, and we take that difference for noise.** Most of those misses are pages that the cache has no room for, so only [a page server on the same machine](forks-beside-their-layers.md) helps.
Another turn with 75 MB, of 150 runs and the new code only, fell 10 s behind on the overloaded machine. Its overlapping index builds then missed up to 1,118 times, presumably because they evicted what was read ahead for each other.

**A third change is for first runs.** They missed the same catalog pages in the same order, which the fill had listed. Its batches of 128 go over connections of their own, and came some 25 ms after its short last batch, which used the open one.
Now the first batch is the short one. In one turn of 90 runs on 120 tenants, side by side, the mean run missed 1.8 times instead of 2.4, and the median first run once, instead of twice if asleep and five times if evicted. The worst runs did not gain.

## What it costs

- **Processor time.** A filled page took about 20 µs on the host and 29 on the page server, with TLS, on the crowded machine. That is 6 s for each GB, once for each host. The table of 310 MB took under 3 s to arrive.
- A run's fills fetched 2,127 pages instead of 1,331, and its misses 40 instead of 140. That is about 35 ms more for each run of so short a turn, with the one-time fills, and without the 18,000 further pages that the forks of its set-up fetched.
  Keeping tables current took about 180 pages a run, or 9 ms. One run can fetch up to 8,192 for it.
- **Primaries** do nothing for it, but share the page server and the host. Their commit p99 was not measurable here.
- **The host's disk** gets the table in one burst, when the kernel writes it back. In a test of its own, 700 MB delayed another file's flush by 90 and 260 ms. That matters only where an acceptor shares the disk.
  Starting the write-back after each MiB gave 7 and 81 ms, and was not built.
- The cache reaches three quarters sooner, and from there on first runs get fewer of their unused relations.

## What is left

- The fuzzer does not reach this step: `compute_pages_filled_scattered` stayed at zero in nine rounds. One end-to-end test does.
- The second and third runs of a large tenant still miss 25 to 37 times, since two computes must first show that reads are scattered.
- After a long pause in its forks, a busy tenant has thousands of changed pages, and the run overtakes their fill: up to 48 misses. Some are older pages of `pg_multixact`, which no fill lists.
- Rewrites and index builds miss little with a roomy cache: 1 to 4 times at the median. Their excess is elsewhere, and needs an idle machine to find.

## Do the fills slow the misses of larger tenants?

[The full fleet](release-0.4-on-separate-machines.md#the-full-fleet) had misses of 7 to 19 ms on tenants over 1 GB, on other machines than the 4 ms before. So we ran
`far.sh bench pr-run --fleet --tenants 30 --size 3GB --runs 150 --seed 811` on one machine, once for each build, beside other load of about 25 to 40.

| | `2f0ebad9` | `15b80b00` |
|---|---|---|
| A miss, over the 25 runs that the benchmark prints | 3.35 ms | 2.79 ms |
| The largest tenant's misses, p99 | 75 | 57 |
| Excess, p50 / p99, which has the early `BEGIN` too | 187 / 495 ms | 15 / 188 ms |

That shows no slower miss. But this machine's links have no limit on their rate, and the other load was not the same in both turns, so it does not clear the fills on a slow network.
There they [did slow the misses](misses-in-a-small-cache.md#fills-on-a-slow-link).
