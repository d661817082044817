# A host that was frozen with its clocks misdated its next commit

**Seen.** A time from within the freeze showed a commit that was made after it, if the host died before a controller read its clock.

**Cause.** The host carried the acceptors' times forward by its monotonic clock, which had been frozen too. Nothing on the machine shows that.

**Fix.** Before it sends a run with a commit, the host asks a quorum, and notes the clock's error by those replies. Every reply is now timed.

**Not chosen.** Acceptors could refuse an append that comes late by their clocks. They cannot tell a freeze from a delay, so each stall would
have its WAL sent twice. And sent WAL cannot be changed, so a host would have to end its computes when one acceptor's clock leaps while another is away.

Nor can the replies to the append itself do: by then the commit may be saved, and the host may die before it has saved a doubt too.

**Found by attacking it.**

- An acceptor on the host's machine is frozen with it. That one and the third's reading from before the freeze outvoted the only
  acceptor that had shown the freeze. After any leap ahead, only readings that were asked for since now count towards a quorum.
- So they did if that acceptor had never been read before. A first reading that is ahead of all others now counts as a leap.
- A commit bore no doubt if the host's clock was put right between its date and the first reply. A leap now shows that the clock may have been behind.
- Asking first stops most commits of a deposed writer, or of one without a majority, before they are sent. So the planted bugs that acknowledge
  such commits skip it, or the check of the promises would no longer meet them. The end-to-end tests of such commits stop there too, so
  `a_prepare_that_no_majority_saves_is_not_acknowledged` and `a_wait_for_unsaved_log_fails_when_its_writer_is_deposed` test the later refusal.
- `compute_commit_seconds` left the new wait out.

**Tests.** `a_host_that_is_frozen_with_its_clocks_and_dies_unread_leaves_a_doubt`, `so_does_one_that_is_frozen_together_with_an_acceptor`,
`only_a_later_reading_tells_a_frozen_host_from_an_acceptor_that_leaps`, `an_acceptor_that_is_first_read_after_a_freeze_is_not_outvoted` and
`a_commit_after_a_freeze_is_in_doubt_if_the_clock_is_put_right_before_any_reply`.

**Cost.** Each group of commits takes two round trips to the acceptors, where it took one. WAL with no commit does not wait. A first version,
which asked before all WAL, lost 19 to 49% of the inserts per second of 8 clients, in three pairs of runs of a test build on one busy machine. With one
client the difference was lost in noise. It has not been measured across a network, where it will be larger. When one acceptor's clock does leap
ahead, the commits until the other two have replied are in doubt by as much, and those of the next second by milliseconds.
