# The embedded catalog could start on pages that its disk lacked

**Seen.** Only from reading. After a failed fsync, Linux keeps the pages in its cache as if they were written. A restarted
controller would build on a commit that a later reboot takes away.

**Cause.** The cache was dropped when the catalog was reopened within one process, but not at a start.

**Fix.** Every opening syncs the file and drops its cache.

**Test.** `the_embedded_catalog_is_opened_from_the_disk_and_not_from_the_kernels_cache`. It shows the read from the disk, and
makes no fsync fail.

**Cost.** A start reads the whole file from the disk.
