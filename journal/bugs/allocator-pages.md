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

The run with 20 GiB was not repeated. Several tenants that load at once can have twice as many merges and uploads as one. On paper those
then take about 800 MiB, where the limit allows 512 and what the cache gives up.
