# Overlapping erasures took quadratic memory

**Seen.** 350 MB of WAL from `TRUNCATE` and `VACUUM`, or 370 KB from a hostile fork, took every page server past 2 GiB.

**Cause.** Erasures were cut into disjoint pieces, each with a list of all positions that cover it. M erasures of a wide
range and N of narrow ones inside it made M × N entries.

**Fix.** Each erasure is held and stored once, and found through an interval tree (`layers/src/erasures.rs`). A merge joins
the parts into which layers have cut one. Directories have a new format, 2. The pieces of format 1 are joined as they are
read, so stored layers become cheap without being rewritten.

**Tests.** `overlapping_erasures_take_room_in_proportion_to_their_number`, which took 97 MB before and now takes under 2, and
`the_pieces_of_version_1_are_joined_again`. Clipping, and erasures out of order, which the old structure's test covered, are in
`erasures_in_any_order_are_clipped_to_their_layers_and_lose_no_key`.

**Cost.** Earlier releases cannot read new layers. A repeated erasure of one range takes 64 bytes of memory, not 8. Garbage
collection keeps an erasure that only a later one of another range makes needless. A merge still holds all erasures of its runs.
