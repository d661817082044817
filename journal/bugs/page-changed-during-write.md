# A page that changed while it was written ended the compute

**Seen.** Inserts beside a checkpoint ended the compute: "a page of its scratch fails its checksum".

**Cause.** The library wrote Postgres's shared buffer to the scratch, and then took the checksum from the same
memory. Postgres lets other backends change hints meanwhile, such as a free-space map's `fp_next_slot`.

**Fix.** The page is copied once. The test for zeros, the write and the checksum all use the copy.

**Test.** `a_page_that_changes_while_it_is_written_reads_back` in `preload`. Its source maps the scratch, so the write
itself changes it.

**Cost.** A copy of 8 KiB for each written page; not measured.
