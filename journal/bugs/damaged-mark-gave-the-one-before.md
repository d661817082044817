# A damaged mark of the catalog gave the one before

**Found by** a model's outside test of the log, from reading the code.

**Seen** in a test of the store. After one flipped bit in `catalog-mark` and a restart, a witness showed the mark before the one that it had acknowledged. It would have agreed with a backup that lacks that change.

**Cause.** The file's two slots took marks in turn, and a slot that failed its checksum passed for a torn write. A file that was gone passed for an unused one.

**Fix.** A mark that is synced is copied to the other slot. A start mends one slot from the other. An empty file says that there has been a mark, so the loss of both slots gives up the disk.
Earlier releases read the file as before.

**Not chosen.** To call every bad slot damage would let one power cut, which can tear the write on all three witnesses, give up all three disks. To sync the copy would add a flush to each change of the catalog.

**What stays.** If power fails before the kernel has written the copy, and the synced slot is damaged too, that still looks like a torn write.

**Cost.** One more write to the page cache for each mark, and no more flushes but for the first.

**Tests.** `damage_to_one_slot_is_mended_and_to_both_is_reported`, `a_file_that_is_gone_or_empty_does_not_pass_for_an_unused_one`.
