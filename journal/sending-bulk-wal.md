# Bulk WAL is sent by a task for each acceptor

## The problem

[A long load](what-limits-a-long-load.md) seemed bound by the host's one `wal` thread. A profile of it, in a debug build on loopback with TLS:

| Share | Work |
|---|---|
| 42% | our own code, mostly checking records |
| 30% | other system calls than reads and futexes, which we take for the writes to three acceptors |
| 11% | `memmove` |
| 9% | reading Postgres's socket |
| 6% | encryption |

Sending was about half, was done three times in series, and held the writer's lock, which acknowledgements need too.

## What changed

- An append of 32 KiB or more goes to a task for each acceptor, which encodes, encrypts and writes it. Later requests queue behind it
  until the task is idle, so the order is kept. A small commit with no bulk ahead still leaves on the caller's thread.
- With full WAL buffers Postgres writes a page at a time, which would never reach that size. Such pages now gather. Alone, that had gained nothing.

`silt bench bulk --bytes 480MB --writers 6` wrote 548 MB on a local cluster with TLS. Old and new ran side by side four times, in debug builds
at a load of over 100 on 32 cores. The new one also had a changed allocator and reserved room for layers.

| | Before | After |
|---|---|---|
| The `wal` thread, processor ms for each MB | 4.7, 5.0, 4.5, 5.8 | 3.1, 2.8, 2.8, 3.5 |
| The whole host | 8.0, 9.0, 7.5, 10.5 | 8.6, 8.1, 7.6, 9.9 |
| All acceptors | 14.0, 15.2, 14.9, 19.2 | 12.4, 12.5, 12.0, 16.3 |
| WAL, MB/s | 64, 61, 82, 48 | 60, 66, 81, 57 |
| A table's rewrite, MB/s | 56, 81, 86, 54 | 63, 78, 106, 64 |

So that thread's roofline went from about 200 to 330 MB/s in this setup. **No gain in the rate was shown**: the machine was too busy to tell, and
it has not been timed on an idle one, nor with `far.sh`. Ingest took more than twice the processor time that the thread now takes, on two threads, and already slowed the writer.

## Options that lost, untried

- **One more thread for all sending** still writes three copies in series, under the lock.
- **The channel's own flushing task** holds the queue's lock while it writes, so the next append would wait for it. It also runs on a lane, beside other writers' acknowledgements.
- **Sending only when an acknowledgement comes** changes the proposer, and keeps the lock.

## Cost

A commit that is large, or follows bulk WAL closely, changes threads once more. A flush of exactly one new page with no commit in it waits for the gathering:
200 µs, or up to 32 such pauses while others keep writing pages.
