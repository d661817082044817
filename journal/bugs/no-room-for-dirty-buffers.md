# A full scratch locked everybody out

**Seen.** After an unlogged table or a GIN build had filled the compute's share of the disk, every statement that needed a
buffer failed with "could not write block": reads, `DROP TABLE`, and often logins.

**Cause.** A relation stops growing while there is room for all dirty buffers. But shared buffers were sized by
`--scratch-limit` alone, so a small `--scratch-disk` never had that room. And on any disk, another compute can take it later.

**Fix.** Shared buffers are at most a quarter of `--scratch-disk` too. A compute in which no dirty buffer has found room
for three seconds is ended, and the next connection starts one that works. Holding the room in the host's ledger was
rejected: it is 160 MiB for each compute, idle or not, and would not help when another program fills the disk.

**Tests.** `a_small_disk_for_all_scratches_has_room_for_the_shared_buffers_too`,
`a_compute_whose_limit_leaves_no_room_for_a_dirty_buffer_stops_beyond_that_limit`.

**Cost.** Such a compute loses its sessions. It lost its unlogged tables too, until [its end became a clean stop](full-scratch-emptied-unlogged-tables.md). A `--scratch-disk` under 512 MiB gives fewer shared buffers.

**Later.** Another program filled a host's disk for ten seconds, and a compute with dirty buffers lost even its idle sessions. Its limit fell to what it held, and
any growth then made it give way to itself. Now a limit never falls below what the compute holds plus the room for its buffers, unless it was lower before. That holds no
disk for an idle compute. And a compute that keeps to its limit gives way only to another. While the file system itself is full, a statement that must write a buffer fails, and no session ends.
The test is `a_limit_that_falls_leaves_room_for_dirty_buffers_and_no_more`.
