# A branch's first acceptors were empty mount points

**Seen.** Acceptors started before their volumes were mounted. A fork that was woken meanwhile got those directories as its
members. With the real disks back it was dead, and its commits were gone.

**Cause.** A timeline's first members were whatever disks the nodes ran on.

**Fix.** A disk is doubtful while timelines count on another disk of its node, and a new timeline gets at most one such. A rescue
is the operator's word that the earlier disks are lost, so it accepts the present ones.

**Tests.** `a_fork_takes_no_first_write_on_directories_that_stand_in_for_volumes`, `a_new_log_may_have_one_doubtful_disk_but_not_two`.
`a_rescue_says_what_it_cannot_reach_and_never_shows_it_again` writes after a rescue of only one branch.

**Cost.** With two of three disks gone, no branch starts for the first time until they return or one branch is rescued; read-only
URLs work. So one test now reads its fork through such a URL. A controller reads the catalog once more after each start of an
acceptor. A new row, `accepted-disk/`.
