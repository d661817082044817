# Warm starts: do before the fork what needs no branch, and ahead of Postgres what does

## The problem

After [cold reads](cold-reads.md) a run with a small migration still took 110 ms too long. We recorded
every context switch and 5,000 samples a second on an 8-core machine, and summed them for each
fork's backend. A typical one, in milliseconds:

| On a processor | | Waiting for | Times | |
|---|---|---|---|---|
| Postgres itself | 40 | pages | 260 | 22 |
| allocating shared buffers | 12 | the client | 175 | 25 |
| copying pages | 13 | commits | 20 | 13 |
| other faults and calls | 21 | names | 140 | 7 |
| | | opens | 117 | 5 |

Before any of that, connecting took 42 ms. About half was the postmaster building its shared memory,
3,400 page faults that have nothing to do with the branch.

## What was built

**Spares that have their shared memory.** A spare used to wait at its first look into the data
directory, because the postmaster reads `pg_control` before it allocates anything, and `pg_control`
names the checkpoint. But a `backup_label` overrules it, and is read much later, by the startup
process. So a spare now gets a blank directory with a `pg_control` that points nowhere, and waits at
its first look at the log. The price is that Postgres goes through the motions of a recovery: it
lists some directories, and writes a checkpoint of its own. In a trace that took about 7 ms.

**Allocated buffers.** While a spare waits, the host reads the first 48 MiB of its shared memory, so
the kernel allocates them. That took the first line of faults above from 12 ms to 3. A spare that is
taken within 300 ms is left alone, since a burst has no processor time to give.

**Habits that lapse.** The earlier entry rejected pushing the usual regions into the kernel, since it
slowed the start and blinded itself. Now three threads of the launcher do the reading, each waiting
for its region, and they look up names too. A guess lapses after 32 computes or more, and comes back
for twice as long if it is missed again. This replaced the bulk check of versions, and is less code.

**Small files, whole.** A tenant that the host has not seen has no habits, and such runs were now the
slowest. So a file of up to 128 MiB is read whole once it has had a miss for every 16 regions, until
a compute has asked for 256 MiB.

**Sizes in batches.** One question now settles all catalogs of a database, or 256 user numbers.

**A mount for the log.** A FUSE server can tell the kernel never to report an open, but then cannot
ask for direct writes, which the log needs. With two mounts it can have both.

## Measurements

`silt bench pr-run --seed 1 --runs 80 --rate 12000 --tenants 2`, once each, on an 8-core machine whose
host had become busy: stock Postgres's median drifted from 52 to 71 ms. Medians, in ms.

| Design | Stock | Excess | Connect | Tests |
|---|---|---|---|---|
| before | 52 | 160 | 50 | 132 |
| spares and batches, no habits | 57 | 150 | 36 | 155 |
| and habits, no allocated buffers | 53 | 109 | 41 | 94 |
| all but the log's mount | 60, 64 | 91, 143 | 39, 51 | 88, 112 |
| all | 71, 56 | 118, 81 | 46, 36 | 120, 87 |

Waits for pages fell from 260 to about 40, and for names from 140 to about 20.

On a 32-core machine that ran nothing else, in alternating turns, the median excess was 222, 256 and
247 ms before, and 143, 153 and 151 after. There waking an idle core costs about 0.1 ms, and a backend
waits 77 ms for its client alone. Single turns of 70 runs on such a machine, p50 / worst:

| Design | Excess | Connect |
|---|---|---|
| as above | 155 / 381, 141 / 353 | 53, 49 |
| no habits | 279 / 438 | 56 |
| relays poll for 2 ms, not 0.1 | 142 / 388 | 49 |
| four runtime threads a node, not 32 | 136 / 329 | 48 |
| everything, the benchmark too, confined to 8 of the cores | 105 / 259 | 42 |
| *on a second machine:* as above | 157 / 386, 130 / 364 | 51, 54 |
| files whole at a miss for 8 regions | 149 / 311, and 186 / 422 while the host was contended | 53, 60 |
| at a miss for 32 | 143 / 294 | 53 |
| at 8, and six readers | 167 / 323 | 64 |
| at 8, and terms of 32 computes, not 8 | 147 / 336 | 53 |
| at 8, and six runtime threads | 157 / 317 | 54 |

The worst run is a cold tenant's wherever we looked. Longer terms were kept for the 8-core machine's
sake, where they gave 51 against 59 and 63. Polling and fewer threads did not repeat clearly enough.

## What it costs

- A spare holds about 50 MB instead of 5, and so does the compute made from it.
- A spare fits only branches with the same `pg_control`, less its checkpoint. So every image is given
  the same system identifier. Read-only computes, and a tenant's very first, still differ; the stock
  follows demand, and a start that finds no spare builds one.
- Reading ahead reads pages that nobody wanted. In the alternating turns, runs a core-hour fell from
  about 7,400 to 5,500, not counting the primaries.
- An ordinary user runs `fusermount3` twice.

## Rejected

- **Writing the real `pg_control` into the spare's shared memory.** It would save the 7 ms, and fit
  every branch. But a Postgres whose memory we edit is not an unmodified one.
- **Keeping `pg_internal.init` for siblings.** The first backend spends about 11 ms starting, mostly
  to build that file. A stale one gives wrong answers, and PostgreSQL 15 does not log the updates in
  place that make it stale.
- **Huge pages for shared buffers.** They need a pool reserved for the whole machine.
  [A later way](crowded-runs.md#third-attempt-huge-pages-lulls-and-turns) needs none.

## Wrong guesses

- **That an empty recovery does nothing.** It resets every unlogged relation that it finds. With
  habits, the launcher's look-ups had just put some in view, in a tablespace, and the start failed. A
  review found it, and a starting Postgres is now shown no relation anywhere.
- **That reading ahead on idle cores is free.** With habits, the backend's opens took two to four
  times as long, because they queued behind the pages being pushed. That is what made the second
  mount worth building.
