# A spill disk that is smaller than one flush stops ingest

**Seen.** First in the layers' model, with its disks halved. Then with `--spill-disk 16MiB`: after 200 MB of inserts an upload never ended.
With 256 MiB it took 0.4 s. Nothing is lost, since the acceptors keep the WAL.

**Cause.** A memtable grew to 64 MiB whatever the disk's share was, and is spilled whole before any of it is uploaded. An owner cannot
overflow. One that needs over half of the share can also wait for other timelines, which housekeeping leaves alone below that half.

**Fix.** A memtable is flushed at a quarter of the share. One batch can still make it larger than half. Such a flush may pass the share,
if it begins while no more than half is in use. That alone left ingest crawling at 4 MiB, since each flush failed once and the
pause before the next try grew to five seconds. Progress now resets the pause.

**Tests.** `an_owner_whose_disk_is_smaller_than_a_memtable_goes_on`, `an_owner_whose_disk_is_smaller_than_one_batch_goes_on`,
`flushes_that_each_wait_for_an_upload_do_not_back_off`.

**Cost.** Only below 256 MiB: smaller runs, and the share can be passed by the flushes that are under way.
