# An acceptor trusted a damaged cluster id, and a damaged held record

**Found by** [listing all that an acceptor reads back](../checked-reads.md). Both were seen only in unit tests.

**Cause.** `cluster-id` had no checksum, so a flipped bit could make it another cluster's, and the acceptor then exited at each start. The check of the promises had excused that, and given it an empty disk.

A record that an acceptor holds while object storage is down has a seal, but a controller put it in object storage without looking. The other members' sound copies then found the name taken.

**Fix.** The id has a checksum in a file beside it, and counts as unknown if that does not fit. An acceptor checks a held record's seal as it reads it, and drops one that is damaged.

**Cost.** One more small file for each node. An id that an earlier release stored is trusted until a controller has confirmed it.

**Tests.** `an_earlier_release_s_id_gets_a_checksum_and_no_flipped_bit_then_makes_it_another`, `a_damaged_record_is_never_handed_out_and_holds_up_no_other`.
