# Acceptors full of different tails could not repair each other

**Seen.** With the third down, two acceptors each reached their limit with the uncommitted tail of a different timeline. Neither
timeline gave a head again.

**Cause.** Only committed WAL can move to object storage, a tail is committed only by copying it, and a full acceptor took no copy.

**Fix.** Uncommitted WAL does not count against a repair. Acceptors' own catch-up then commits the tails, and they move away.

**Tests.** `two_acceptors_that_are_full_of_different_tails_repair_each_other`.

**Cost.** A disk may pass `--log-disk-limit` by the uncommitted WAL that it holds. If the file systems themselves are full, the tails
wait for room or for the third acceptor: either may be committed, so neither can be dropped.
That stays **open**: `a_file_system_that_is_full_of_one_tail_takes_a_copy_of_another` is expected to fail. A reserve for copies would have to be as large as the
peer's tail, and the present one keeps votes and trims going. Keep `--log-disk-limit` below the size of the file system.
