# A preloaded library in place of FUSE

## The problem

A pull-request run cost three times the processor time of a freshly started stock Postgres. Each
fork filled a new mount's page cache, each statement crossed a relay, and three prefetchers guessed
in order to hide that. [Three rounds of tuning](crowded-runs.md) did not move it. FUSE also needed a
device and a capability, and let a tenant grow the host's memory with open directories.

We [chose FUSE](stock-postgres-on-fuse.md) because a library that asks a daemon for every page is no
faster. That was the wrong comparison: a library need not ask.

## Options

Throw-away prototypes, with no acceptors or page servers, on 8 cores. Wall / processor time of a run
on 100 MB, in ms:

| | Alone | 8 at once |
|---|---|---|
| stock, freshly started | 308 / 358 | 365 / 377 |
| 0.1 | 425 / 943 | 970 / 963 |
| a reused FUSE mount | 352 / 418 | 412 / 417 |
| a library, with FUSE for names and WAL, and huge shared buffers | 323 / 334 | 329 / 299 |
| the library alone | 258 / 277 | 306 / 281 |

We built only the last for real. The design with both would have kept the device, the capability and
the host's tables of names, and the prototypes' one argument for it was a missed call.

## A missed call must fail

Without FUSE the prototype gave wrong answers: `pg_database_size` said 159 kB for 104 MB. Three
designs were weighed for where a paged file lives.

- **A real sparse file**, whose holes the library fills. The kernel would keep names and sizes for us.
  But a missed read returns zeros, each of a run's 140 files costs the file system's journal, and no
  one limit bounds them.
- **Names in the host**, as before. That is 260 requests a run, and the tenant decides the host's memory.
- **Names and page tables in the compute's own shared memory**, over one scratch file. A missed call
  finds no such name, or a descriptor that cannot be read. This is what we built.

Directories and small files stay real, so `fopen`, `rename` and the rest need no imitation.

## The commit

0.1 ran with `fsync=off` and took each write of WAL for a flush, so every write waited for the host.
A bulk load writes WAL a page at a time, and the host had to find Postgres's WAL writer by its process
title and wake it. Now `fsync` is on: a write is only sent, and `fdatasync` waits. Postgres itself says
which writes matter, a commit is still one wait, and the signal and the sending thread are gone.

## What it gave

Together with the host's page cache, [in turns with 0.1](performance-of-earlier-commits.md#against-release-01-on-one-machine),
the p99 of excess fell from 615–867 to 168–487 ms with small tenants, and from about 4 s to 309–503 ms at
4 GB. The median is now tens of milliseconds. With small tenants the tail is runs that miss the cache, mostly
forks in the past, which still wait for one page after another.

Bursts gained little. We guessed that admission by processor pressure turned away runs that could have been
served, and tried a limit on the number of young computes instead. With 400 runs, limits of 8, 16 and none gave
a p99 of 4.5, 7.2 and 4.2–4.9 s on one machine, and a slower one turned runs away regardless. The rule stayed,
though in its one run the limit of 8 halved the median and the harm to the primary, which deserves a second look.

## Wrong guesses

- **That each process could send the host its own socket.** A hostile one could keep a copy and make
  it block, and so stop one of the host's threads. The host makes every socket.
- **That a spare could allocate its buffers while it waited for a reply.** It waits earlier, for its
  channel. The test of a spare's memory caught that; in 0.1 it did nothing unless run as root.
- **That `rustix` needs nothing of the system.** It reads `/proc/self/auxv`, and a sandbox has no `/proc`.
