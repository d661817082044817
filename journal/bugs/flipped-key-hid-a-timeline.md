# A flipped bit in the index hid a timeline, and commits were lost

**Found by** a model's outside test of the log.

**Seen.** One acceptor had missed a sleeping branch's last commit, a bit flipped in that branch's key on the second, and the third was paused. The branch woke without the commit, and took new ones at LSNs that were used already.

**Cause.** redb checks its pages only as it opens the file. Later only a value that was found had a checksum, so a damaged key read as "no row", and that is how a timeline looks that was never heard of.
The next checkpoint gave the page a new checksum. Nor did anybody compare a head with what page servers had uploaded.

**Fix.** The file beneath redb keeps a checksum of each page in memory, and a page that differs gives up the disk. An index that is opened anew on a full disk must have its last checkpoint.
Heads and elections have the confirmed upload as a floor. [The options](../checked-reads.md).

**Damage that is there already.** A row whose key was flipped and then copied cannot be told from another timeline's. The floor keeps that acceptor and a laggard from deciding anything below the branch's upload.

**Cost.** 8 bytes of memory for 4 KiB of index, a read of the catalog beside each wake, and a wait for one in each fork of a sleeping branch. No format has changed.

**Tests.** `a_bit_that_flips_in_any_file_of_a_running_store_is_harmless_or_reported`, `an_index_that_is_opened_anew_on_a_full_disk_does_not_go_back_a_checkpoint`,
`a_majority_that_ends_below_the_floor_decides_nothing_without_the_third`, `acceptors_that_have_forgotten_a_branch_give_it_no_head_no_fork_and_no_writer`, and the fault `damaged-acceptor` of `make promises`.
