# Two blank old disks made a head miss every commit

**Seen.** In simulation. One acceptor had missed a timeline altogether. The other two went back to copies from before its first write,
the second after the first had caught up. A head that waited throughout kept its first answers, and gave the timeline's start.

**Cause.** [The rule for two old disks](bug-old-disk-confirms-a-deposed-writer.md) looks for peers in the membership of the answer,
and a blank member's is empty. Its answer names no epochs either. By reading, the same goes for `quorum::has_forgotten`, and for
peers that only a newer membership than the answer's includes.

**Fix.** A blank member's answer counts every other that was asked as a peer, and names all the epochs that it knows. Without the
second half, two blank members that are behind would void each other for good. Peers that only a newer membership includes
are still not considered; no case of that has been shown.

**Tests.** `a_head_counts_no_two_copies_from_before_the_first_write`. With later copies the same story passed already:
`a_head_counts_no_two_copies_from_before_a_commit`.

**Cost.** A blank member's answers are longer, by one epoch for each acceptor that has rebooted.
