# A reset that skipped the seal left the old writer committing

**Showed** with the host cut from the controller, and acceptors on empty directories for a few seconds. The reset succeeded,
the real disks came back, and the old compute acknowledged commits that no branch had.

**Cause.** "Most acceptors are on other disks" was taken to mean that the writer could never commit again. Deleting a
tenant made the same guess.

**Fix.** Without a seal, every compute host in the catalog must answer that it has killed the timeline's writers. Leases
cannot narrow that down, since the lease of a compute on a silent host may have been ended.

**Cost.** While a branch has lost its quorum *and* any compute host is silent, its deletion or reset waits for that host,
for `silt node remove`, or for `silt rescue`. Compute hosts have a new call.

**Test.** `with_its_acceptors_on_other_disks_a_branch_waits_for_every_host`; the planted bug is `displaced-quorum-is-a-fence`.
