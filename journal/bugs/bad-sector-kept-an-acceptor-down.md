# A bad sector in the index kept an acceptor down

**Found by** a model's outside test of the log, on Btrfs.

**Seen.** Every start ended with "Input/output error", so the disk was never replaced, and the branch stayed on two copies.

**Cause.** Each reader judged a failed read for itself. The journal called it damage, and the index, the ticket and the catalog's mark called it a reason to stop.

**Fix.** `File::read` calls it damage, for all of them.

**Cost.** A passing failure of a read of the index now gives up the disk, as one of the journal does at a start. Its files stay in `given-up/`.

**Test.** `a_bad_sector_in_any_file_is_harmless_or_reported_as_damage`.
