# The host's cache passed its limit where holes cannot be punched

A slot counted as a hole even if `fallocate` had failed. Each timeline's file then kept its largest size, and together they
passed `--page-cache`, on a disk that an acceptor may share.

Such slots now stay in the budget, and a cache that cannot give back the disk of evicted pages is emptied. Moving pages down
and cutting the file would keep more, but is not worth its code for such file systems.

**Test.** `the_limit_holds_on_a_file_system_that_cannot_punch_holes`.
