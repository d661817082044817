# An acceptor gave up its disk on another cluster's word

**Found by** a model's outside test of the operator's tools.

**Seen.** Two acceptors ran for 5 s with a neighbouring cluster's settings, and gave up their disks. The rescue lost a commit.

**Cause.** A node stored any controller's cluster id. Those controllers did not know the disks, and judged them undone by a restore.

**Fix.** An acceptor keeps the first id that it stored, has only that cluster judge its disk, and exits if its controllers name another.

**Cost.** An acceptor's directory must be emptied before it serves a new cluster.

**Test.** `an_acceptor_refuses_the_controllers_of_another_cluster`.
