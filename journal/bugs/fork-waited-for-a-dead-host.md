# A fork waited 8 s for a dead host

**Seen.** The host of an idle compute died. The next fork of that branch waited 8 to 9.5 s, if the branch's WAL had ever moved.

**Cause.** Acceptors forgot what a writer had told them of asynchronous commits as its timeline left memory, after 8 s. Without a quorum that remembers, a fork must fence the
writer, and [may do so only after watching those members for 8 s](fork-fenced-a-short-pause.md).

**Fix.** Acceptors keep that word for 15 minutes, in a table of at most 65,536 writers. A quorum then rules out an unsaved commit in the fork's first round, and nobody is fenced.

A longer memory widens a hole that a timeline with WAL had already: an acceptor that left the members and came back would still give its old word, while others were told in its place.
So the word is void after more than one move.

**Not chosen.** A date of the last move in the catalog would have a wall clock decide whether a writer is fenced.

**What stays.** A fork waits 8 s if the dead host had an asynchronous commit unsaved, since only that host has it, or if most acceptors have restarted too.

**Test.** `a_silent_writer_is_remembered_after_its_timeline_has_left_memory_and_for_one_move`.
