# A fork's WAL moved onto a second empty mount point

**Seen** by reading, as what was left of [first writes on stand-ins](first-write-on-stand-ins.md). Two acceptors start without their volumes,
one a little later. A fork that is woken in between gets the first stand-in, and the second acceptor's real disk. Then it is healed onto the
second stand-in. With the volumes back it is dead, and commits that only the stand-ins had are gone.

**Cause.** Only a timeline's first members were limited to one doubtful disk. A move took any.

**Fix.** No move begins that makes doubtful disks a majority, while a timeline on their nodes' other disks is stranded. Without that last
condition two timelines could wait for each other, with nothing for `silt rescue` to list.

**Then.** The first version let the move pass if the controller had not yet checked the disks that stay, as after its own restart or theirs: they
looked like a doubtful majority that was there already. And it refused for good a move that could go to a sound acceptor, since the empty stand-in was
always preferred. Now the disks are checked first, and a refused move is planned again without a second doubtful disk.

**Tests.** `a_stranded_timeline_keeps_no_other_from_an_acceptor_that_is_beyond_doubt`,
`a_fork_that_was_woken_beside_one_stand_in_does_not_move_onto_a_second`, `only_the_move_that_adds_a_second_doubtful_disk_makes_them_a_majority`.

**Cost.** Such a branch runs on two acceptors until a volume returns or one branch is rescued. If the first stand-in's volume is mounted
first, it waits for the other, and after a restart of that machine for a vouch.

**Left.** A stand-in to which all WAL has moved before the next appears is [a new disk like any other](stand-ins-in-turn.md).
