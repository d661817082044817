# Where a fork's Postgres spends its processor time

Two costs had not been explained: a run's SQL took some 60 ms longer than on stock Postgres, apart from misses and commits, and a spare took 60 ms to allocate memory.

**Method.** `perf record -e cpu-clock -g` around `far.sh bench pr-run --fleet --tenants 8 --size 120MB --runs 80 --records 20 --seed 77 --stock-afterwards`,
with a cache of 4 GiB and no forwarder. The machine was virtual and crowded. Postgres and the library were optimized builds, but the host was not, so its time is left out.
There were two turns, which differ in `--spare-memory`.

## The backend

Means in ms, of the three quarters of runs that took least. The fork's has TLS and a quorum round for about every second request, and stock's has neither.

| | Fork, first turn | Second | Stock, first turn | Second |
|---|---|---|---|---|
| Postgres's own code | 74 | 72 | 50 | 68 |
| The C library | 8 | 8 | 4 | 5 |
| The preloaded library | 14 | 13 | | |
| Page faults | 7 | 8 | 6 | 8 |
| System calls, interrupts and the rest | 30 | 28 | 17 | 25 |
| All | 133 | 128 | 77 | 106 |

- **The library's 13 ms are flat.** TLS is about a quarter, copying from the mailbox 1.4 ms, and no hook takes over 0.4.
- **Of the kernel's time,** the mailbox's wakes and yields are 6 ms, for 730 pages. Writes to the host's channel are 3, and the waits for rounds 1.5.
- **Page faults are no cause.** Neither is `pg_stat_statements`, whose own code takes 0.8 ms.

**The wrong guess.** After the first turn we searched for 24 ms in Postgres's own code. They were spread evenly over all its functions, and in the second turn stock took as long.
It was the other work on the machine.

So the backend does about 25 ms more work than stock's, and no part is worth a change by itself. We infer that the rest of the 60 ms is the host's side of the mailbox,
and [waiting for a processor](a-forks-first-second.md).

## A spare's memory

Postgres's buffers begin 6.5 MiB into its shared memory, and the mean run reads 6 MB. So the 8 MiB of an earlier prototype covered only 190 buffers.

| ms | 48 MiB | **16 MiB** |
|---|---|---|
| Allocating, for each run | 52 | 20 |
| The backend's page faults: small runs | 7.1 | 7.5 |
| the heaviest tenth | 22 | 24 |
| the heaviest run | 63 | 69 |

An idle compute now takes 30 MB, not 64.

We had planned to allocate further huge pages as a backend nears them. But here a huge page takes 2 ms, which is about what its 512 faults take.
