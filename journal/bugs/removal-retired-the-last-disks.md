# A removal after a rescue retired the only copies of a fork's base

**Found by** a model's outside test of the operator's tools. [The retiring of disks](rejoined-acceptor-voided-a-restored-cluster.md) caused it, so 0.2 does not have it.

**Seen.** Two acceptors were off, their branch was rescued, and both were removed. They came back whole, and gave their disks up. A fork that began beyond the rescued WAL never opened.

**Cause.** A disk was retired if no timeline was indexed under it, but a rescue takes its timeline out of that index.

**Fix.** A member of a written-off timeline is not retired while anything pins that timeline beyond the WAL that was kept.

**Not chosen.** Sparing every member of a written-off timeline: such a row lasts as long as its branch, and a spared disk could then spoil a restore of the whole cluster.

**Cost.** While such a pin exists, a removal reads the rows of all timelines. A disk that it spares must enrol anew when it returns.

**Left.** A disk that was retired already stays so. Its WAL is in `given-up`.

**Test.** `disks::a_removal_retires_no_disk_that_a_fork_of_a_rescued_branch_waits_for` in the controller.
