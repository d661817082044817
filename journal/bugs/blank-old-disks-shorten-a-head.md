# Two blank old disks made a head miss every commit

**Seen.** In simulation. One acceptor had missed a timeline altogether. The other two went back to copies from before its first write,
the second after the first had caught up. A head that waited throughout kept its first answers, and gave the timeline's start.

**Cause.** [The rule for two old disks](old-disk-confirms-a-deposed-writer.md) looks for peers in the membership of the answer,
and a blank member's is empty. Its answer names no epochs either. By reading, the same goes for `quorum::has_forgotten`, and for
peers that only a newer membership than the answer's includes.

**Fix.** Every other member that was asked counts as a peer, and one that is blank or behind names all the epochs that it knows.
Without the second half, two that are behind would void each other for good. A first attempt did this for blank members
alone. A copy from before a move still made a head miss a commit then.

**Tests.** `a_head_counts_no_two_copies_from_before_the_first_write` and
`a_head_counts_no_copy_from_before_a_move_beside_a_newcomers_copy`.

**Cost.** Such a member's answers are longer, by one epoch for each acceptor that has rebooted.
