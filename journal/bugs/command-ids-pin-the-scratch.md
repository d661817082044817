# A loop over two tables pinned the scratch

**Seen.** A transaction that inserted into two logged tables in turn failed with "No space left on device".

**Cause.** A patch could express only equal command ids, or ids that rise by one. Any others took 5 bytes a row, so a page of
over 200 rows had no patch short enough, and stayed until the transaction ended.

**Fix.** A patch can also hold the steps between ids, packed into as many bits as their spread needs. A constant stride takes
no bits, and arbitrary ids 33, which for the 226 rows of a page still fits. The shorter encoding is used.

**Tests.** `a_full_page_has_a_patch_whatever_its_command_ids` and `command_ids_of_any_size_come_back_with_their_flags`.

**Cost.** Such a page takes up to 1 KiB of memory while it is evicted. Rows of nothing but nulls fit 291 to a page, which
still stayed if its neighbouring rows were some twenty million commands apart. After 0.2 the longest patch went from 1,000 to 1,430 bytes,
with a cell of 2 KiB for it, and `a_page_of_rows_that_hold_only_nulls_has_a_patch` passes.
