# A database's size was NULL while page servers were away

**Seen.** By a model's outside test of pages, on 0.2, with over 8,192 relation forks and page servers paused for `--read-timeout`.

**Cause.** `opendir` failed when the listing did, and Postgres takes any failure there for a directory that does not exist.

**Fix.** `opendir` succeeds and `readdir` fails, which every caller reports. It costs nothing.

**Test.** `the_size_of_a_database_that_cannot_be_listed_is_an_error`.
