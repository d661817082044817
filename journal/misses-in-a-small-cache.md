# Misses in a small cache, and fills on a slow link

**The problem.** With a host's cache at a tenth of the largest tenant, the slowest runs [missed 100 to 250 times in series](timing-release-0.4.md), and index builds [up to 1,118 times](whole-tables.md).
On separate machines a miss had taken 7 to 19 ms since fills took whole tables, and nobody knew whether they were the cause.

**Method.** A temporary patch logged each miss, prefetch and batch of a fill, and put each change behind a switch. All turns were release builds under `far.sh`, once each, and no run failed or answered wrongly.
The machine's 32 cores had a load average of 60 to 180. **So no excess was measured**, runs overlapped more than they should, and differences of a tenth are noise.

## What the misses were

`bench pr-run --fleet --tenants 100 --size 750MB --runs 80 --seed 7101`, with a cache of 75 MB. The tail was not the largest tenant, which missed at most 78 times, but the busiest, of about 100 MB. The trace includes each run's untimed audit.

| Waits of a mean run on that tenant | 234 | Why read-ahead did not have the page |
|---|---|---|
| The table that migrations scan | 107 | In one index build, 1,263. The scan led by 2,048 pages, and the cache keeps 2,280 of one timeline's pages that were read once. So pages were evicted before their turn. The library announces each page once, and the workers then missed four pages at a time to the table's end |
| Lookups of pull requests | 47 | Most name a new row, and the cache has no room for the table |
| The dead versions of busy rows there | 29 | They had been guessed, and were on their way |
| Bitmap scans of a table that the primary keeps changing | 20 | Postgres widens its own prefetch only as pages arrive. Three in four were on their way |
| Older pages of `pg_multixact` | 12 | Up to 41 in a run. They lie side by side, and nothing announced them |
| Catalogs, indexes and small tables | 19 | They had changed, or had been evicted |

## The changes

- **A scan leads by at most a sixteenth of the cache**, which the host tells the library. That changes nothing from 256 MiB up.
- **Three close misses fetch the pages beyond them.** That mends a scan whose pages were evicted all the same, and serves transaction status and walks down a table.

`bench pr-run --tenants 1 --largest 28000 --runs 18 --rate 1000 --records 6000 --seed 7103`, with a cache of 64 MB, is that tenant alone.

| Each row by itself | Misses of a run, p50 / worst | Mean, with the audit | Pages asked for in a run |
|---|---|---|---|
| Before | 120 / 319 | 172 | 3,761 |
| The shorter lead | 103 / 253 | 145 | 3,111 |
| Close misses, in a first form that fetched only upwards and up to 512 pages | 127 / 200 | 143 | 3,279 |
| Both, with the first three options below | 109 / 203 | 137 | 3,936 |

The final code then ran the fleet above, with its seed.

| | Before | After |
|---|---|---|
| Misses of all runs, p50 / p90 / worst | 14 / 129 / **1,445** | 24 / 111 / **242** |
| The same, mean | 67 | 54 |
| The busiest tenant's waits, mean | 234 | 139 |
| Of those, in the scanned table; in transaction status | 107; 12 | 29; 6 |
| The largest tenant's misses, p50 / worst | 59 / 78 | 82 / 111 |
| Pages asked for and filled in a run | 1,252 and 977 | 1,236 and 1,068 |

**The collapse of a scan is gone, and the usual tail of 100 to 250 is not.** The median and the largest tenant were worse. In the second turn that tenant shared its host's cache with the busiest, and in the first it did not. The machine also had twice the load.
Those are the likely causes, but one turn cannot show it. In a test, a walk down 1,500 pages waits 21 times in place of 788, and 40 lookups of rows a few pages apart 11 times in place of 56.

**The cost.** A scan with a shorter lead waits more often for pages that are on their way: with a cache of 16 MiB, 35 times for 4,000 pages in place of 12, in one turn each. A streak of close misses fetches up to 256 pages in vain at its end,
and pages beyond the end of `pg_xact` or `pg_multixact` take room in the cache.

## What did not help

| Option | Result |
|---|---|
| Fetch a relation of up to 8 MiB whole once it has had a miss for each 64 pages | These three and both changes together saved about 7 misses over either change alone, which is within the noise, and fetched a fifth more pages. They were not counted apart |
| Guess 96 blocks, not 24, for entries with the very same key | |
| `effective_io_concurrency` of 64, not 32. The library remembers no more hints for evicted pages | |
| Fill hot tables into the protected half of the cache, beside the indexes | In the fleet, the busiest tenant's lookups fell from 45 misses to 29, but its indexes' rose from 3 to 13 and its other table's from 10 to 29. The sum was 131 against 125, for a third more filled pages. The cache is simply too small |
| Keep prefetched pages in the host's memory until they are read | Not built. It would only make the cache larger than the one that was to be measured |

## Fills on a slow link

`far.sh --gbit 0.5 bench pr-run --size 600MB --runs 12 --rate 1500 --records 4000 --seed 7102`, with a cache of 4 GiB. A batch of 1 MiB takes 17 ms on that link, which stands out from the machine's noise.
Times are those of single misses in a table or an index, the forks of the set-up included.

| Each row adds to the last | A miss, median and mean ms | Misses | Their sum, s | Scattered pages filled | A timed run's wait for them, p50 / worst ms |
|---|---|---|---|---|---|
| No fill of scattered pages | 2.6, 3.5 | 599 | 2.1 | 0 | 151 / 230 |
| With it | 5.7, **10.9** | 276 | 3.0 | 75,330 | 46 / 241 |
| Its batches are never urgent | 4.4, 6.7 | 344 | 2.3 | 75,185 | 147 / 297 |
| A slow batch is followed by a rest | 3.0, **4.5** | 472 | 2.1 | 38,626 | 157 / 257 |

**So the regression was real.** Each fill's first 32 MiB went four batches at a time, even when they were scattered pages, and a miss queued behind them.

**The cure has a price.** On such a link a table takes about twice as many forks to arrive. Here the unpaced fill had the whole table after a few runs, so its median run was the best, and no row has a clearly better worst run.
We chose pacing for larger tables, and for caches that lose them again: their runs keep missing 55 times or more, at three times the cost. That is arithmetic, and was not run. A batch that takes under 8 ms causes no rest.

## What stands in the way

- **About 40 lookups of rows that nothing predicts**, in a table that the cache cannot hold. The largest tenant has little else. At 2.5 to 3 ms each they take 100 to 120 ms, and only [a page server on the host's machine](forks-beside-their-layers.md) makes them cheaper.
- **Two waits in five are for pages that are on their way.** A guess can leave only when its leaf has been read, and Postgres wants the page as soon as it has the missed one.
- A busy tenant's two most used tables and its indexes take 45 MB, and forks that overlap each need their own versions of the changed pages.
- Placement does not know how full a host's cache is, so two large tenants can share one while another has room.
- A fill's urgent batches still delay a miss on a slow link, to 8 ms on average.
