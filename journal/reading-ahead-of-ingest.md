# A long load: reading ahead of ingest, and larger syncs

## The problem

One branch should load 200 MB/s of WAL. Release 0.2 loaded [106 MB/s](performance-before-0.2.md), and this one [73](release-0.4-on-separate-machines.md).
**Those two figures do not show a loss.** The first is 2 GiB on one quiet machine. The second is 21 GB on noisy separate machines, where merges rewrote each stored byte three times, and a host lost up to a third of its time.

## Where the time goes

This is `far.sh bench bulk --bytes 2GB --writers 6`, with release builds and all files in memory. The machine had 32 cores and a load of over 100, so **its rates mean nothing**, and copies of memory count for too much.
A run of 1 GB on the disk, at a lower load, took about a fifth less for the threads of the host and of ingest. Times are each thread's own, from the kernel, and shares are from `perf`.

| Who | Processor ms for each MB of WAL | Mostly |
|---|---|---|
| Six backends | 10.4 | |
| The host's `wal` thread | 4.1 | checking records 40%, sending 20%, reading its socket 14% |
| The host's runtime, with the three tasks that send | 10.8 | LZ4 for each acceptor 38%, TLS and the socket 24% |
| Each acceptor | 5.8 to 7.1 | receiving 2.4, the journal 1.2, and about 0.4 to read all WAL again for its stamps |
| Ingest | 8.3 | 5.4 of it in the follower's one task |
| Flushes, merges and uploads | 11.3 | merges 43%, flushes 29%; LZ4 is a quarter of all |
| The page server's reads, for the forks | 2.6 | |

No one function has a fifth of a role's time. So at 200 MB/s a page server would need 4.4 such cores, and the separate machines had 4.
The waits were found by reading the code behind those threads, and then counted.

## What changed

Old and new ran side by side on that machine, with 600 or 700 MB. The new build had all three changes, and each has a count of its own.

| Change | Count | Before | After |
|---|---|---|---|
| A fetch that outlasts the ingest before it goes on. It was cancelled and made again. A fetch of over 1 MiB no longer asks all three acceptors after 40 ms | Bytes that acceptors sent, for each of WAL | 1.35, 1.26, 1.36, 1.10 | 1.06, 1.02, 1.03, 1.02 |
| The same, with a round trip of 20 ms | | 1.55 | 1.06 |
| A batch ends after 640 KiB of WAL too. A fetch of 4 MiB was two batches and a rest, and the last append overlaps with nothing | Share of ingest's time that the follower spends in appends; in all its work | 11%; 65% | 3%; 58% |
| A timeline that has been an acceptor's only writer for 250 ms gets 1 MiB for each sync, not 256 KiB | Syncs for each MB, on each acceptor | 7.8, 6.9 | 6.9, 5.3 |

That machine starved the page server and Postgres, and not the acceptors. So few fetches were late, and an acceptor seldom had a backlog: the first and the last change should gain more where they are the limit.
A sync took 1.1 to 2.3 ms there, which at 256 KiB allows 110 to 240 MB/s. With a fetch that takes 3 units of time and an ingest that takes 2, a round took 5 and now takes 3.

**Cost.** Behind a backlog of over 1 MiB, an acceptor that has frozen is passed over after 150 ms, not 40.

## The rate did not move

`far.sh bench bulk --bytes 1500MB --writers 6` then ran in turns on a quiet machine of 32 cores. In the last turn of the new build, the processors waited 47 s for their host.

| MB/s of WAL, three turns | On the disk | With all files in memory |
|---|---|---|
| `b6066dac` | 129, 132, 128 | 126, 132, 134 |
| All three changes | 133, 125, 121 | 130, 129, 119 |

So one branch loads more than release 0.2's 106 MB/s, and misses the goal of 200. No write was slowed for a page server, and the disk makes no difference, so neither ingest nor syncs are the limit at this size.
That leaves the way from the backends through the host to the acceptors, which was not traced on the quiet machine.
**The larger syncs were taken out again** (`f2c34bda` has them), since they gained nothing and could delay a neighbour's commit. The other two changes stay, for the bytes and the work that they save.

## Wrong guesses

- **The allocator.** Page faults and `madvise` were a sixth of ingest. But it purges once a second, so that share should fall as the rate rises. It was left alone.
- **That the count of slowed writes names the page server's ingest.** It says only that the page server was behind. On the separate machines it also slowed its own appends 2,109 times, which it does when merges or uploads lag.

## What stands in the way, and was not tried

| Option | It would save at most, in ms for each MB | Why not now |
|---|---|---|
| A merge copies the compressed blocks that overlap nothing | 4.9 of a page server's 22, and more in a longer load | A block names its keys by their numbers in its layer, so it needs a new format |
| WAL is compressed once for all acceptors | 2.7 of the host's 17 | Each message differs around its WAL, so it needs another frame. The three tasks run side by side, and limit nothing below 300 MB/s |
| A reply's WAL is not copied when it is decoded | 0.5 of the follower's 4.8 | |
| An acceptor keeps stamps apart from the WAL | 0.4 | A new format of the journal |

The follower's task and the `wal` thread each do one thing after another. On that machine they allow about 210 and 240 MB/s.

## A primary's commits beside runs

Their p99 with runs, over that without, seemed to have risen from 1.07–1.21 in release 0.3 to 1.24–1.42. But each release had run its own benchmark. These figures are from earlier turns on quiet machines.

| | Release 0.3 | Since the forwarder |
|---|---|---|
| The benchmark of 0.3 | 1.07 to 1.21 | |
| Today's | [1.28 to 1.38](where-the-time-goes.md); [1.19, 1.28, 1.23](timing-release-0.4.md) | 1.24 to 1.45; 1.28, 1.26, 1.41 |
| Today's, with `--stock-afterwards` | | [1.11](the-rest-of-a-run.md), in one turn |

So most of the rise comes with the benchmark. Release 0.3 has no [favoured first second](a-forks-first-second.md), and rises nearly as much. What is left, about 0.1 in three turns, is less than the turns differ by.

**Stock's checkpoints cannot be what changed**, as [we had inferred](the-rest-of-a-run.md): the benchmark of 0.3 also made its copies beside the runs. They may still cause a part of both ratios. Two things did change.
Silt and the clients now keep off six of the 32 processors. And each run's forwarder is a task of the runtime that times the primary's commits, which `--direct` would show.
These were not told apart, and nothing in Silt was changed for them. The goal of 1.2 is missed under today's benchmark.
