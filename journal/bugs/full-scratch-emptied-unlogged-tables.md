# A full scratch emptied all unlogged tables

**Seen.** By models' outside tests of pages and of Postgres's features, on 0.2. A `COPY` on Postgres 16 to 18, a `CREATE DATABASE`, or a vacuum of a saved unlogged table
filled the scratch. Other sessions' reads failed, the compute was ended or its stop failed, and every unlogged table was empty.

**Cause.** Room for dirty buffers was kept only where a page is written beyond a file's end. `posix_fallocate` only sets the length, `CREATE DATABASE` writes the last block
first, and a vacuum or an update changes pages in place. Buffers that found no room ended the compute as a crash, or failed its shutdown checkpoint.

**Fix.**

- A longer length is growth too.
- A transaction that is dirtying buffers is held to the limit for growth when it reads a saved unlogged page, and `CREATE DATABASE` when it reads any unlogged page.
- A patch carries the all-visible flag of a page without an LSN, so a vacuum that only marks pages needs no room.
- If buffers find no room for 3 s all the same, the library asks for a clean stop. In any stop they pass the limit, and so does a write in a critical section, where an error is a PANIC.

**Not chosen.** Refusing a vacuum's reads too. Autovacuum would then leave the scratch full, so that no table could grow, and fail again for as long as the compute ran.
A stop saves the pages and frees the room. Refusing the first write of each block was no way either: by then its buffer is dirty, and the writer may be any session.

**Cost.** A stop can take the size of shared buffers beyond the limit. While the scratch is full, a writing transaction that only sets hints on saved unlogged pages fails too.
A stop still fails if the file system itself is full.

**Tests.** `compute/full_scratch.rs`, `a_longer_length_is_growth_too`, `a_compute_whose_limit_leaves_no_room_for_a_dirty_buffer_stops_beyond_that_limit`.

**Later.** A model's review of this fix saw the scratch stay full until a stop. After one large update, other sessions' inserts and a `TRUNCATE` failed; after many small ones, reads did too. No rows were lost.
All growth was held to one limit, whether or not its pages could be evicted. And an update of pages that were in shared buffers made no read at which it could be refused.

- A relation now grows through a few slots above the pages that stay, unless it is unlogged or storage lacked its last page. So does any file under eight pages, which `TRUNCATE` needs.
- While the scratch is full, a statement that holds a write lock on an unlogged table fails as it starts. That also refuses updates of pages that have their slots already.
- A changed unlogged page is compared once. Each refusal used to compare all of them again, which took 0.25 s at 14 MiB.

The tests are `an_update_within_saved_pages_fails_alone`, `small_updates_of_saved_pages_fail_before_anybody_else_does` and `a_logged_relation_grows_beside_an_unlogged_one_that_has_filled_the_scratch`.

**Open.** A vacuum, or a scan that prunes, can still take the last room, and then brings the clean stop that `a_vacuum_that_leaves_no_room_for_dirty_buffers_brings_a_clean_stop` shows.
The cure would be to log such pages when room is short, so that they can be evicted. That needs an order with the relation's drop, and with the record of the first change.
