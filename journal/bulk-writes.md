# Bulk writes

[The first attempt](bulk-work.md) left a table rewrite no faster than it found it. This one began by
accounting for all of a backend's time.

The figures are from one 8-core VM that held the whole cluster and a stock Postgres, set up as
`pr-run`'s is. The host's other guests changed its speed by up to a half, so the designs took turns,
statement by statement, and figures compare only within a row. Each statement ran on a new fork of
`pr-run`'s schema whose tables had been read once. Times are medians in ms.

## What the backend waited for

A trace of context switches, with 30,000 pull requests and 150,000 comments:

| | Widen a column | `CREATE TABLE AS` |
|---|---|---|
| Log written, MiB | 22 | 43 |
| On a processor | 264 | 187 |
| Waiting for a lock, which we take for the log writer's | 24 | 125 |
| Writing log itself, a page at a time, at 220 µs each | 37 | 38 |
| Closing files, which waits for their write-back | 13 | under 1 |
| Opening files, some 100 requests | 12 | 25 |

Postgres frees its log's buffers only when a whole write has returned, and the host returned only
once it had sent the log to three acceptors. And the log writer sleeps 5 ms after every write, or 125
once it has been idle, which it is during every sort.

## What was kept

1. **A long run is sent by another thread.** The write returns once its records are checked, unless
   one of them must be waited for, as before. At most 4 MiB wait to be sent.
2. **The host wakes the log writer**, after a long write, and when a backend has had to write for it.
3. **A young scratch is in recycled memory.** This VM hands free memory back to its host within two
   seconds, so a cache that grows is dear: in one rewrite, clearing new pages for the scratch file
   took 210 of the 520 ms that the mount's threads ran.

| 30,000 pull requests, seven turns | Stock | Before | 1 and 2 | **All three** |
|---|---|---|---|---|
| Widen a column | 197 | 291 | 335 | 252 |
| Add a stored column | 869 | 923 | 792 | 815 |
| `CREATE INDEX` | 106 | 122 | 132 | 116 |
| `CREATE TABLE AS` | 151 | 329 | 194 | 198 |

| 100,000, three turns | Stock | Before | **All three** |
|---|---|---|---|
| Widen a column | 819 | 955 | 703 |
| Add a stored column | 2,440 | 3,153 | 2,437 |
| `CREATE INDEX` | 324 | 502 | 397 |
| `CREATE TABLE AS` | 639 | 1,032 | 603 |

| 300,000, about 900 MB, three turns | Stock | **All three** |
|---|---|---|
| Add a stored column | 9,119 | 7,806 |
| `CREATE TABLE AS` | 1,939 | 2,131 |
| `UPDATE` of every comment | 15,752 | 19,490 |

Where Silt is ahead, its backend spent less time in Postgres's own code; we did not find out why.
None of this is a setting that stock Postgres lacked. The price is up to 512 MiB on each host.

In the main job, with only these changes, `pr-run --runs 130 --rate 9000 --tenants 2 --seed 2` twice:

| | Before | After |
|---|---|---|
| Worst excess of a rewrite | 436, 479 | 307, 403 |
| Excess, p99 | 500, 449 | 402, 428 |
| Adding the column in the largest tenant (stock: 630 to 638) | 836, 778 | 766, 743 |
| The primary's commit p99 | 6.4, 6.0 | 6.1, 5.3 |

## The neighbours paid

A load that is twice as fast keeps the disk twice as busy. Another tenant committed 1,000 rows a second
meanwhile, and a trace put its slow commits in the disk's flush, which three acceptors share here.
So while small commits come, an acceptor now rests after each bulk batch for as long as that took.
Nine turns; each cell is the statement's time, then the neighbour's commit p99 during it:

| | Before | No rest | **As long a rest** | Twice as long |
|---|---|---|---|---|
| `CREATE TABLE AS` | 298, 3.5 | 172, 6.1 | 246, 4.9 | 295, 4.7 |
| Widen a column | 261, 2.9 | 221, 4.0 | 219, 3.9 | 224, 4.0 |
| Add a stored column | 777, 2.8 | 702, 4.3 | 648, 3.5 | 718, 3.7 |

A rewrite loses nothing, as its log catches up during the index builds. A bare load gives back much of
its gain while a neighbour commits. **The neighbour is still worse off than before**, for a shorter
time. The last three columns also have later, unrelated changes; the three above alone, in another
series, took its p99 from 5.2 to 7.9 beside the load and from 3.1 to 3.5 beside the stored column.

The main job could not tell the difference. In `pr-run --runs 130 --rate 12000 --tenants 2 --seed 1`
the primary's commit p99 was 5.4 and 5.0 ms without the rest, and 5.1 twice with it.

The rest also limits what a disk can take. `laggard --bytes 3GiB`, whose phases have only some 450
commits each, so that its ratio is mostly noise:

| | Before | No rest | **The rest** |
|---|---|---|---|
| Log written, MB/s | 196, 198 | 265, 240, 239 | 188, 193, 161, 149 |
| Commit p99 with all acceptors up | 4.5, 6.2 | 5.1, 5.1, 5.7 | 3.6, 3.8, 4.3, 3.9 |
| The worst phase over that (goal: 1.5) | 1.8, 1.0 | 1.3, 1.5, 1.5 | 2.4, 2.3, 1.2, 2.3 |

A writer also joins the runs that an acceptor is behind on into messages of 256 KiB now, not 1 MiB.
That is for slower disks: here it changed nothing (6.6 against 6.5 ms beside the load).

## What was not kept

**`wal_level=minimal`**, with `wal_skip_threshold` at its maximum, logs a new relation as page images
at commit. On stock Postgres it gained nothing but in `COPY`:

| | Add a column | Widen | Index | `UPDATE` | `CREATE TABLE AS` | `COPY` |
|---|---|---|---|---|---|---|
| `replica` | 848 | 237 | 109 | 1,240 | 193 | 419 |
| `minimal` | 881 | 234 | 111 | 1,378 | 193 | 315 |

It would also lose data. Whatever the threshold, Postgres syncs a new relation instead of logging it
if its transaction has truncated it (`smgrDoPendingSyncs`), and `CREATE DATABASE` logs no pages.

**Settings alone**, before the changes above, seven turns:

| | Stock | As it was | `wal_buffers` 16 MB | `wal_writer_delay` 1 ms | Both |
|---|---|---|---|---|---|
| Widen a column | 200 | 283 | 343 | 275 | 338 |
| Add a stored column | 667 | 784 | 776 | 765 | 706 |
| `CREATE TABLE AS` | 187 | 358 | 281 | 252 | 250 |

They gain less, and every compute would pay, in memory or in five times the idle wake-ups.

**`maintenance_work_mem`** of 128 or 256 MB allows a third process in an index build, as it would on
stock. That took `CREATE INDEX` from 119 to 105 ms, and from 397 to 328 at 100,000, but no rewrite
gained, and a busy host has no processor to spare.

**Keeping bulk log out of the acceptors' page cache** ([patch](bulk-writes-uncached-journal.patch)).
In one rewrite on a new cluster, clearing pages was 450 of the 790 ms that their committers ran. But
segments are recycled with their pages, and it had vanished from a profile of the main job.

**Not ingesting a young fork's log, however long**, was tried by raising the limits that ask for it.

| | As kept | Uncached | Not ingested |
|---|---|---|---|
| `CREATE TABLE AS`, 100,000 | 641 | 627 | 584 |
| `CREATE TABLE AS`, 300,000 | 2,131 | 2,146 | 2,178 |
| Add a stored column, 300,000 | 7,806 | 8,130 | 8,233 |

Not tried: FUSE passthrough, whose writes the [scratch rule](scratch-rule.md) would not see; and
compressing the log on the wire and in the journal, which is the likeliest help for the neighbours.
