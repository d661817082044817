# Crowded runs: what is left of the p99

After [warm starts](warm-starts.md), [bulk writes](bulk-writes.md) and [cold scans](cold-scans.md),
three runs of the main job on 8 cores had a p99 excess of 154, 319 and 269 ms. The goal is 250.

## Who is slow

`pr-run` now names its ten slowest runs. They used to be table rewrites. Now they are neighbours in
the order of arrival, and most have small migrations:

| p99, ms | The slowest ten, by their number among 1,000 |
|---|---|
| 154 | 644 to 649, 784, 785, and two alone |
| 319 | 150 to 155, and four alone |
| 269 | 54, 55, 57, 58, 161, 163, 591 to 593, and one alone |

Their tests mostly take 150 to 800 ms, where a lone run's take 60 to 80. A run costs the machine about 0.4
core-seconds, much of it in a tenth of a second, so five or six at once want more than the six cores
that primaries leave. The stock Postgres that each is held against runs one at a time.
[A profile of a saturated machine](commits-beside-runs.md#bursts) is flat: SQL is a quarter of it,
and the mounts, the host's runtime, reading ahead and page servers' reads together another quarter.
Some of that second quarter is guesses that nobody wanted, so we tried to spend less on them.

## First attempt: turning things off

200 runs at 20,000 an hour, with four tenants, once each in this order. The machine was slow that
hour, and near its limit.

| Setting | Excess, p50 / p99, ms |
|---|---|
| as it is | 335 / 1,194 |
| 200 guesses, not 512 | 183 / 553 |
| eight spares, not four | 390 / 1,018 |
| no polling in relays | 236 / 614 |
| no memory allocated for spares | 260 / 720 |
| no guesses | 384 / 959 |
| as it is | 426 / 1,269 |

Whatever saved processor time seemed to help, short of guessing nothing.

## Second attempt: thrift

So a guess was marked *sure* if the very next compute had missed it again. A thrifty compute takes
only sure guesses and reads no file whole, and no spare's memory is allocated while half the cores are
wanted. It is in [the patch](crowded-runs-thrift.patch), against `a6d0b40`, with its switches.

180 runs at 18,000 an hour, on four machines that each took the designs in another order. Excess in
ms, p50 / p99. The last column is a median, and leaves out the primaries' work.

| Design | A | B | C | D | Runs a core-hour |
|---|---|---|---|---|---|
| **as it is** | 63 / 230 | 60 / 219, 62 / 231 | 123 / 545, 63 / 256 | 79 / 284 | 12,900 |
| thrifty if half the cores are wanted | 68 / 238 | 66 / 209 | 100 / 399, 69 / 417 | 94 / 373, 111 / 491 | 14,200 |
| always thrifty | 167 / 576, 76 / 230 | 60 / 175 | 215 / 676 | 97 / 668, 83 / 285 | 15,900 |
| always, but sure within two computes, and whole files | 120 / 505, 86 / 400 | 58 / 249, 83 / 262 | 104 / 407 | 90 / 288 | 14,500 |

Thrift saves a tenth to a fifth of a run's cost, and does not shorten the tail: what it leaves unread
is then waited for. Nor did it rescue a burst of 700 runs. With it and without, the p99 was 1.8 and
3.0 s on one machine and 3.2 and 3.4 s on another, and a third turned away 152 and 131. We did not
keep it.

**The wrong guess** was to believe the first table. Its rows differ by no more than one design differs
from itself in the second.

## Third attempt: huge pages, lulls and turns

Whole runs of the benchmark could not tell designs apart, so this time we made crowds on purpose: six
runs 30 ms apart, then a pause, some 180 times, with the design switched after every fourth crowd. The
first crowd after a switch is left out. [The patch](crowded-runs-switches.patch), against
`be7bf4e`, has that harness and all the switches.

First we looked at who runs. In a trace of one crowd of seven, the eight cores were nearly all busy
for half a second, and in its first half the forks' Postgres had only one or two of them. The host's
runtime, its mounts and its readers had three, at a higher priority. A profile of a run, with the
primaries nearly still, came to about 330 ms:

| | ms |
|---|---|
| Postgres's own code and libraries | 61 |
| its page faults, reads and other system calls | 51 |
| its exit, and freeing its shared memory and its mount's cache | 25 |
| allocating the next spare's shared buffers, a page at a time | 27 |
| filling the mount's cache and answering its other requests | 85 |
| relays | 19 |
| acceptors, page servers, the controller, the benchmark | about 60 |

Some of that need not happen during a crowd, and some need not happen at all:

- **Huge pages.** The launcher maps the spare's shared memory and has the kernel collapse it, which
  works even where shared memory gets no huge pages by itself. In a probe, 48 MiB took 4 to 10 ms to
  allocate, where `fallocate` took 17, and 1 ms to free instead of 11. But a huge page that this VM has given back
  to its host is dear: beside 900 MB tenants the same step took about 50 ms. Postgres still maps the
  memory 4 KiB at a time, since its mapping is not aligned and we cannot choose where it lies.
- **Lulls.** Eight spares, not four, and they are made and allocated when half the cores are idle.
- **Turns.** While all cores are wanted, only three computes may be under 120 ms old.

The mean wait of a run with a small migration, in ms. Each column is one series on one of three
8-core machines, with 43 to 122 such runs in a cell. The last has tenants five times as large, and
runs 150 ms apart. Compare only within a column.

| Design | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| as it was | 449 | 308 | 259 | 331 | 322 | 552 | 436 | 318 |
| **huge pages** | 412 | 292 | 264 | 370¹ | 324¹ | | | |
| and lulls | 427 | 307 | 254 | | | | | |
| and turns | 446 | 246 | 259 | | | 537 | 421 | |
| lulls, and huge pages for Postgres's heap | 416 | 272 | 252 | 337 | 278 | 540 | 410 | |
| and turns | | | | 312 | 260 | 474 | 419 | 262 |
| and forks that begin heavier, and get lighter after 0.5 s | | | | | | 490 | 413 | 324 |
| lulls, and exits at low priority | 435 | 327 | 272 | | | | | |
| lulls, and readers as light as forks | 435 | 309 | 251 | | | | | |
| lulls, and forks as heavy as primaries | 423 | 276 | 255 | | | | | |
| lulls, and 200 guesses, not 512 | 467 | 315 | 265 | | | | | |

¹ With huge pages for Postgres's heap too.

All three together gained about 5%, and we wrote them out in full
([the patch](crowded-runs-turns.patch), against `9566d17`). Then they met the rest of the benchmark:

- In a burst of 500 runs the p99 was 1.9 and 2.3 s with them, and 1.3 and 0.8 s without, in turns on
  one machine. The line of starts favours tenants with few computes, so we think that the more runs wait
  in it, the longer the busiest tenant's do. That machine later gave 5.4 s without them, so this is weak
  evidence, but it points the wrong way.
- Runs that came one at a time took 117 ms with lulls and 114 without. A lull comes at once then, so
  the next spare is made during the run.

**We kept only the huge pages, and they do not shorten the tail.** Three more series of crowds, with
240 small runs in a cell, gave 192, 267 and 204 ms before, and 189, 261 and 203 after. Six pairs of
whole runs at 24,000 an hour had a worse p99 with them in five, and a worse p90 in four, which is why
we made those series. What they do save is work: 2 to 17% more runs a core-hour in those six pairs,
and 6 ms of a drop's 35.

Huge pages for Postgres's heap, through the C library's tunables, may gain 5% in a crowd. Each of a
compute's six processes would then hold megabytes more for as long as it is awake. On 32 cores, with
runs one at a time, none of these designs could be told from another: six series of each had means
between 218 and 279 ms.

**Wrong guesses.**

- That the kernel's packing of threads left cores idle in a crowd. It left one of eight.
- That order matters more than work. Queueing theory says that first come, first served shortens the
  worst waits, but a crowd's last run waits for all the work either way, and that work barely fell.
- That a design which wins on a test made for it wins. The crowds had no burst and no lone run.
- That the first build used huge pages. The host turns them off for itself, the collapse failed
  quietly, and only a profile showed it.

## What might work

Filling a new mount's cache is the largest cost of our own, and no attempt removed it. The design
without it would hand a finished run's mount, with the kernel's cache of it, to the tenant's next
compute, and drop only the pages that differ. By the profile above that would save at most a third
of a run's cost, and in a crowd only for as many runs as there are such mounts. It is not built. Every
cached page would have to be checked before Postgres could read it, and a mistake there is a page
from the wrong moment.
