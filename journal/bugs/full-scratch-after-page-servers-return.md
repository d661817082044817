# A full scratch failed one more statement after page servers had returned

**Seen.** `a_copy_of_a_database_that_finds_the_scratch_full_leaves_no_page_unwritable` fails now and then in its last `CREATE DATABASE`, with "No space left on device" for a dirty buffer.
It failed in 2 of 12 runs as the load average on 32 cores rose to 240, and in none of 5 at 155.

**Cause.** Not established. The test sets `--read-timeout` to 5 s, and a write fails when no page has been evicted for that long. Starved page servers may have needed longer.
Without the copy, at a load of 160 to 200, the same statement took 0.2 to 1.2 s in nine tries, after pauses of 5 to 19 s.

**Fix.** None. The test is as it was.
