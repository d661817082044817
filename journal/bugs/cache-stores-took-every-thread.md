# Scans made a compute host count as cut off

**Seen** when five forks [scanned a tenant of 42 GB](../release-0.4-on-separate-machines.md#a-dense-tenant-splits) on one host. After 80 s the host reported that its links to all acceptors and page servers hung.
A controller took it for broken and stopped all five computes. No answer was wrong. It happened again with nine scans.

**The fault.** Each batch of fetched pages took one of the runtime's 512 blocking threads to store itself in the page cache, and waited there for the eviction that was under way.
An eviction punches thousands of holes. That file system, ext4 with `discard` and no journal, sends the disk a request for each and waits, so one eviction took over 10 s.
A debugger showed 293 threads behind it with four scans. With nine the count stopped at the limit, and the links failed within seconds.
Every twentieth ping opens a new connection, and looking up the peer's name needs such a thread too.

**The fix.** At most 64 stores have a thread, and the others wait without one. Nine scans then ran for five minutes, until they were stopped.

A review then found a second way in, which was not seen in a run. A fill stores under one of the host's twelve turns, but gave the turn back when its fork ended, while the store went on waiting.
So each fork that ended during an eviction could leave four more threads behind it. Now the store keeps the turn.

**Left.** A scan that overflows the cache still pauses for as long as an eviction takes, since a compute may have only 32 MiB of pages that are not stored yet.
On that disk it got about 70 MB/s, and 330 with the cache in memory. Reusing a cache's free slots without punching them would end that.

**Tests.** `stores_that_hang_leave_threads_for_other_work` and `a_store_keeps_its_turn_after_its_fill_has_ended`.
