# One flush for each commit to the embedded catalog

A fork is one catalog commit, and its goal is a median of 2 ms. A restarted node must serve within
5 s. redb trades one for the other: with *quick repair* each commit flushes twice and saves the
allocator, and opening after a crash is instant; without it a commit flushes once and opening walks
the file.

The first version had quick repair on. It was then measured with commits shaped like a fork (four
rows of 120 bytes under random keys), 500 in a row, on a file of 180,000 such commits (285 MB), the
process ending without closing the file. The machine was shared, at a load average of about 85 on 32
cores. A bare 4 KB write and flush, made between the commits, had medians of 0.2 to 0.8 ms.

| | Quick repair | Without |
|---|---|---|
| Commit, median of each of three runs | 3.98, 1.59, 1.49 ms | 1.76, 0.84, 0.87 ms |
| Commit, p99 | 13.3, 7.9, 6.0 ms | 10.1, 2.9, 4.1 ms |
| Open after a crash | 15, 2, 3 ms | 485, 424, 358 ms |
| The same, file not in the page cache (one run) | 5 ms | 2,150 ms |

Quick repair nearly doubles every fork to save half a second at a rare restart, at more than the
size that Silt is meant for. It is off. Since a crash walks the file anyway, every start does, which
turns a damaged file into a clear error. The other choice is one line:
`transaction.set_quick_repair(true)` in `write_group`.

A wrong turn: the first measurements showed 330 ms to open *with* quick repair, as if it did nothing.
The suspect was redb's integrity check, but that is off by default. The time went away when redb was
built without debug assertions.

Commits that arrive during a flush share the next. 250 callers at once made 6,600 commits a second.

## Through the API

A release build on the same shared machine, at a load average of 100 to 135, forking at the head of
a parent that commits 200 times a second; 1,000 forks in a row for each figure.

| Catalog | Fork p50 / p99 | Of which the head (`lsn` alone), p50 | Delete p50 |
|---|---|---|---|
| one tenant | 2.7 / 12 ms, 3.3 / 16 ms | 1.0, 0.9 ms | 5.8, 4.8 ms |
| 40,000 tenants and 100,000 branches | 3.8 / 16 ms, 3.7 / 19 ms | 1.0, 1.0 ms | 7.8, 6.8 ms |

That misses the goal of 2 / 10 ms, and says little about a quiet machine. With 64 callers, the
tenants took 13 s to create and the branches 36 s. The file was then 214 MB, and a killed controller
answered again 0.3 s after it was started. The 19,994 shards of a killed page server had all moved
within 8 s.
