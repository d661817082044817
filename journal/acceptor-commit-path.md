# The acceptor's commit path

Every Postgres commit waits for two acceptors to sync, and an acceptor's disk is shared by all its
tenants. Two things matter: what a lone commit costs, and what it costs beside a bulk load.

All figures are from one 32-core VM with one ext4 disk, which the three acceptors shared.

## How a segment is prepared

A script wrote 4 KiB and synced, 1,000 times, while the machine was idle. Median microseconds of two
rounds:

| The file was | write, `fdatasync` | `O_DIRECT`, `fdatasync` | `O_DIRECT` and `O_DSYNC` |
|---|---|---|---|
| growing | 291, 185 | 171, 173 | 164, 177 |
| `fallocate`d | 179, 180 | 175, 163 | 162, 172 |
| filled with zeros | 122, 106 | 103, 108 | 114, 93 |

`fallocate` alone buys next to nothing, presumably because the first write to each block still
changes metadata. Written blocks save about 70 µs. So segments are recycled, and new ones are filled
with zeros unless the journal is growing fast, when that would double the bytes written. Direct I/O
gained at most 20 µs, and would have cost us the page cache, from which page servers read recent log.

## Threads and batches

`cargo bench -p silt-acceptor -- commit` runs three acceptors and their writers in one process, with
400-byte commits and loaders that send 1 MiB runs. [The patch](acceptor-commit-path.patch), against
`68bce2c`, adds the losing designs, chosen by `VARIANT`. Each cell has three alternating runs. The machine was busy with
compilers (load average 39 to 57), so only large differences mean anything.

| Design | Alone, p50 µs | Beside one loader, p99 ms | Beside four, p99 ms |
|---|---|---|---|
| **as built** | 461, 471, 445 | 16, 16, 16 | 13, 15, 13 |
| each batch takes all that waits | 393, 420, 484 | 38, 48, 72 | 160, 168, 247 |
| no zeros in new segments | 576, 537, 410 | 13, 9, 13 | 16, 19, 20 |
| a task sends the reply, not the committer | 514, 502, 458 | 6, 10, 8 | 9, 17, 17 |
| the committer spins 300 µs before it sleeps | 561, 896, 789 | 9, 12, 24 | 9, 15, 32 |

- Plain group commit makes a small commit wait for everybody's backlog: twelve times longer beside
  four loaders. Letting light and bulk batches take turns holds that flat, and the loaders lost
  nothing measurable (260, 241, 234 MiB/s against 235, 256, 203).
- Replying from a task seemed to halve the p99 beside one loader, in all three runs. Four more pairs
  in the opposite order, at load 91 to 111, did not bear that out: 19, 23, 20, 25 ms against
  20, 27, 20, 23 as built. Nor did they show a gain from replying directly: 537, 555, 556, 640 µs
  against 552, 592, 548, 559. It stays because it does less.
- Spinning was meant to save the one wake-up that remains. On a busy machine it made things worse.

Syncing on the socket's own thread, when the journal is idle, [came later](commit-throughput.md).
