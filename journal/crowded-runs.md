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

## What might work

Both attempts trade one way of filling a new mount's cache for another. The design without that cost
would hand a finished run's mount, with the kernel's cache of it, to the tenant's next compute, and
drop only the pages that differ. It is not built. Every cached page would have to be checked before
Postgres could read it, and a mistake there is a page from the wrong moment.
