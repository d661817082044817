# The allocator took a page server over its memory limit

In `silt bench large` with 20 GiB, a page server reached 1,999 MiB where 1,280 were allowed. Less data shows it too:

```sh
export SILT_MEMORY_CACHE=256MiB SILT_DISK_CACHE=768MiB   # and SILT_DIR on a file system in memory
silt up --detach --pageservers 1 && silt bench large --size 2GiB --forks 2 --selects 300
```

## The cause

We suspected the parallel merges. But when mimalloc was told to give back freed memory at once, the same work took less than half.

mimalloc serves buffers of 84 to 512 KiB from pages of 4 MiB, one for each size and thread. A page server has up to 170 threads, and its chunks, replies
and memtable slabs have such sizes. We take it that such a page, laid over memory that a layer has just freed, stays resident however little of it is used.

Peaks in MiB, from one run each of a debug build on a busy machine:

| | 2 GiB, one server | 4 GiB, two servers | Cost |
|---|---|---|---|
| As it was | 1,418 | 1,469 | |
| `MIMALLOC_PURGE_DELAY=0` | | 673 | 2.5 times the time in the kernel, in `bench bulk` |
| `MIMALLOC_ARENA_MAX_OBJECT_SIZE=3MiB`, which maps those pages afresh | 887 | | 1.6 times |
| **Built without those pages** | 895 | | 1.1 times, under another load |
| That, and a layer gets its room at once instead of doubling | 903 | 891 | |

The last change did not lower the peak. It stays, since it bounds a layer's buffer at about 17 MiB instead of 32.

## Cost, and what is left

The switch exists only at compile time, so `.cargo/config.toml` sets it, for every role, in place of any other `CPPFLAGS`. A build from outside the
repository, lacks it. A test in `serve/memory.rs` then fails.

## Merges of several tenants

A model's outside test under load took a server to 1,345 MiB of 1,280, with ten tenants that loaded indexed tables. An index's pages overlap from run to run, so merges rewrite them.
Sixteen key ranges ran at once, each with a layer and as much input: all of the 512 MiB that the limit has for work. Now eight run, and six for one tenant instead of eight.
So a lone tenant's merges and cleanups can take a third longer, and those of many twice as long. The test is `the_merges_of_many_tenants_together_hold_only_eight_layers`.

The peak has not been measured since. One run of the ten loads broke off on an overloaded machine, when the acceptors gave no majority for ten seconds.
The run with 20 GiB has not been repeated either.

**Measured on `8f777772`: still open.** In one run of the script, the peak was 1,357 MiB against a limit of 1,280. The load of 20 GiB was not repeated.

Two more runs of that build had the cluster's directory in memory, on 32 cores under a load of 150 to 290. Neither was followed to its end, and the load differed between them.

| | Peak, in MiB |
|---|---|
| As built | 1,988 |
| `MIMALLOC_PURGE_DELAY=0` | 1,463 |

So giving freed memory back at once does not mend it, though the allocator's delay of a second seems to be a large part. Nor can fewer merges: the bounds on work add up to 704 MiB, where the limit has 512.
Those are 256 for merges, 128 for uploads, 64 for flushes and 256 for WAL that is being decoded. Only the cache gives way, here by 205 MiB at most.
The runtimes `layers` and `ingest` also lack the main one's limit on threads for files, and had 59 and 43 threads near the peak. No profile of the heap was taken.

**Memtables now give way as the cache does**, down to a quarter, and the allocator is told to return what is free at each look while memory is short.
**That does not mend it.** On a quiet machine of 32 cores, with a release build and the cluster's directory in memory, the script's peak was 1,694 MiB against 1,280, in one run.
The program before the change was not run there, so the change's own gain is unknown. We guessed that 384 MiB more to give would do, and again took no profile of the heap.

The threads for files stay unlimited: a store that hangs would take them all, and flushes must go on without it.

## The profile, and the fix

A wrapper around the allocator kept a backtrace for each live buffer of 48 KiB or more, and counted the smaller ones. mimalloc's own walk over its pages, with `mincore`, told how much of each size was resident.
The load was that of the known issue's script: ten tenants each insert 500 MB of random rows into a table with an index on random keys, into one page server with `--memory-cache 256MiB`.
All runs are of debug builds, with the directory in memory, on 32 cores at a load of 50 to 150.

**Half of the peak was not in use.** With two fifths of the rows, the process peaked at 1,211 MiB while 610 were live:

| MiB | Held by |
|---|---|
| 150 | memtables |
| 260 | merges: eight layers being written, and their reads ahead |
| 200 | flushes, WAL, the cache and all else that was live |
| 47 | the program's own file |
| about 550 | the allocator |

In another run, about 300 MiB of the allocator's share lay in its pages for objects of up to 84 KiB, which were resident at two to three times their contents. The rest was free, and not yet given back.
Up to 190 threads each have pages for every size. One that is laid over freed memory stays resident however little of it is used, and no collection gets that back.

| Change | Rows | Peak, MiB of 1,280 |
|---|---|---|
| None | two fifths; all | 1,215; 1,622 |
| `MIMALLOC_PURGE_DELAY=0` alone | two fifths; all | 944; 1,277, of which 1,015 were live |
| Looking and collecting every 20 ms, and fewer merges and uploads while memory is short | half; all | 1,307; 1,289, of which 660 were live |
| **That, no delay in the allocator while memory is short, and giving way fully by seven eighths of the limit** | half; all | 1,100; 1,159 and 1,156 |

So both halves were needed. We had guessed that collecting more often would do what no delay does. It did not: by then the pages have been laid.

**Cost.** Only a page server above three quarters of its limit pays. It then runs as few as two merges and two uploads, and takes a page fault for each large buffer. The whole load took 286 and 331 s with the fix, and 222 s without it in a run between those two. The machine's load was 130 to 150, so that is only a hint of the cost.
One branch's bulk load alone reached 1,311 MiB at the default limit, where giving way begins at 1,536.

**Tests.** `merges_hold_only_two_layers_for_as_long_as_memory_is_short`, and `while_memory_is_short_what_is_freed_is_given_back_at_once`. No test runs the whole load, which takes 13 GB.
