# Ingest against crash recovery

`silt bench ingest` has a fork write 100 MiB of TPC-B, 1.5 million records. A page server that has
forgotten the tenant ingests them, and stock Postgres recovers the very same bytes on an export of
the fork's start. The goal is to be as fast. On a virtual machine with 8 cores, running nothing else:

| Millions of records a second | Silt | Stock, same run | Ratio of medians |
|---|---|---|---|
| one thread, keys in a B-tree | 1.10, 1.04, 1.03 | 1.86, 1.82, 1.84 | 0.57 |
| keys in a hash table | 0.94, 1.02, 0.97 | 1.52, 1.68, 1.49 | 0.64 |
| and appending overlaps decoding | 1.23, 1.23, 1.38 | 1.59, 1.68, 1.59 | 0.78 |
| the same, five rounds, under the profiler | 1.15, 1.20, 1.24, 1.38, 1.53 | 1.64, 1.71, 1.68, 1.70, 1.62 | 0.74 |
| the same in a later build, with other changes | 1.47, 1.47, 1.44 | 1.46, 1.66, 1.62 | 0.90 |
| **and the next log is fetched meanwhile** | 1.48, 1.57, 1.75 | 1.73, 1.70, 1.62 | 0.93 |
| the same again | 1.71, 1.66, 1.68 | 1.75, 1.77, 1.71 | 0.96 |

That is a narrow miss, and takes two threads to stock's one. What made the later build faster is not
known. The hash table's gain shows only in the ratio, as the machine was slower for both
sides by then, so it is not certain.

The first profile had the memtable's tree search and insert as the largest part of the ingest thread,
hence the table. The second, of the fourth row, is flat: copying 16%, inserting 7%, the decoder's own
loop 5%, and nothing else above 4%. The two threads together kept only 1.5 cores busy. The next 4 MiB
of log was asked for only when both were done, which is mended, and a record that reads the store
waits for all earlier appends, which is not.

Ingest also does what recovery does not. It keeps every version, writes one more for each record so
that any position can be started from, and builds a page's image after every 64 records.

A wrong turn avoided by reading tokio's scheduler: a task that spawns another and calls `yield_now`
waits for its own thread, so the two would never have overlapped. A task that wakes itself can be
taken by an idle thread.

The busiest primary that Silt is meant for writes 20,000 records a second, an eightieth of this.

## A second round

**The benchmark could pass falsely.** It timed one log several times, and a page server may upload a
log that it has just ingested. A count of objects guarded against that, until a merge hid the new
ones, and three rounds in five "ingested" two billion records a second. Each round now writes its own
log, and asks the page server whether any is uploaded. No figure above is that absurd, but an
upload of part of a log could have flattered one.

Copying was 17% of the two threads. A decoded record had room for 33 blocks and was moved several
times, as was each replayed page. Both now stay where they are built, and a batch is freed by the
thread that made it. On another machine, where stock varied as much as the designs:

| Millions of records a second | Silt | Stock, same run | Ratio of medians |
|---|---|---|---|
| batches of 2,048 records | 1.53, 1.47, 1.68 | 1.64, 1.66, 1.45 | 0.93 |
| the same again | 1.33, 1.27, 1.43 | 1.13, 1.45, 1.64 | 0.92 |
| **8,192** | 1.15, 1.53, 1.61 | 1.44, 1.45, 1.52 | 1.05 |
| 16,384 | 1.47, 1.58, 1.59 | 1.52, 1.54, 1.52 | 1.04 |
| 8,192, and two threads cut chains ([the patch](ingest-speed.patch)) | 1.55, 1.34, 1.56, 1.42 | 1.52, 1.61, 1.37, 1.48 | 0.96 |
| the same again | 1.31, 1.36, 1.32 | 1.52, 1.48, 1.48 | 0.89 |

We had taken appending for the slower half. But the two threads keep 1.6 cores busy, and relieving
one gains nothing. Ingest is level with recovery, within the noise, and no better.

On `28d9033` three runs gave 0.98, 1.15 and 0.97 times recovery, at 1.6 to 1.9 million records a
second ([the reports](results/storage.jsonl)).
