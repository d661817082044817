# The check missed a slot without its snapshot

**How it showed.** With the planted bug `slots-lack-snapshots`, a calm run of 40 s kept the promise about slots. Its three streams gave all 139 commits.

**Cause.** A slot without its snapshot skips only the commits that come before decoding has built another, which takes two records of running transactions.
The workload's consumer confirms once a second and checkpoints are frequent, so those records nearly always lay before the confirmed position. Commits just after it had been delivered already.

**Fix.** Each stream now begins without its consumer. Two transactions overlap, the slot is advanced into the second, that one commits, and the compute ends. The rest of the workload and the checker are unchanged.

**Cost.** One more start of a compute for each stream.

**Test.** `scripts/planted-bugs.sh slots-lack-snapshots`. With the same seed on a `silt up` cluster, all three streams lacked their first commit with the planted bug, and none lacked any without it.
