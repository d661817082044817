# Two blank old disks made a head miss every commit

**Seen.** In simulation. One acceptor had missed a timeline altogether. The other two went back to copies from before its first write,
the second after the first had caught up. A head that waited throughout kept its first answers, and gave the timeline's start.

**Cause.** [The rule for two old disks](bug-old-disk-confirms-a-deposed-writer.md) looks for peers in the membership of the answer,
and a blank member's is empty. Its answer names no epochs either. By reading, the same goes for `quorum::has_forgotten`, and for
peers that only a newer membership than the answer's includes.

**Fix.** None has been tried. Peers and epochs should be those of the membership under which the client asked.

**Tests.** `a_head_counts_no_two_copies_from_before_the_first_write` is expected to fail. With later copies the same story passes:
`a_head_counts_no_two_copies_from_before_a_commit`.
