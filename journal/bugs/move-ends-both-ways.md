# A copy that passed for current could end a move both ways

**Seen.** In the model. The lost catalog finishes a move from ABC to DBC, and only C and D hear of that. A copy
[that passes](old-catalog-passes-for-current.md) abandons the move under the same generation. C and D are then one quorum, and A and B
another. Likewise, a copy can finish a move that the lost catalog had abandoned.

**Cause.** The catalog alone chose between finishing and abandoning, and a poll of a quorum cannot see what a minority has heard.

**Fix.** An ending is first created in object storage, under its generation. Whoever finds one there stores that one. So a timeline has one
sequence of plain memberships, whatever the catalog forgets. Two joint ones may share a generation, but only one can get an old majority.

A first version stored whatever it found there. A flipped bit, or a move that only a damaged member of etcd had shown, then gave the
timeline members that had never been handed its WAL. Now two members confirm the row before the put, and an object that is neither
ending of this move is refused.

Doing without object storage would mean abandoning no move that began before a controller's start, unless most successors answer. That
strands a timeline whose successors were stand-ins for volumes that have come back.

**Tests.** `a_copy_that_passes_for_current_ends_a_change_of_members_as_the_lost_catalog_did`, and the model's
`a_copy_that_passes_for_current_makes_no_second_quorum`, `a_flipped_bit_in_a_stored_ending_gives_a_timeline_no_other_members` and
`a_move_that_the_catalog_never_had_leaves_no_ending`.

**Cost.** A read of the catalog and a put for each move, and a listing whenever a timeline is swept. While object storage is down, a move stays joint: the WAL is
copied, but commits need a majority of both lists, and a drain waits.

## Moves without object storage

**Open**, as [a script](../../scripts/open-bugs/move_waits_for_object_storage.py) shows. These were reasoned through, and none was built or put into the model:

| Who chooses the ending | Obstacle |
|---|---|
| The timeline's own acceptors | A move is abandoned when the successors are away, and finished when the old members are. No quorum answers in both cases |
| The catalog's witnesses | They would keep a record for each move, and pass all on when they are replaced. A drain replaces witnesses too, just while its moves end |

Either would only be a first step. A hand-over also stores the dates of its WAL in object storage, since the successors have only copies, and a page server
[finds the members there](reads-needed-a-controller-after-moves.md) when no controller answers.
