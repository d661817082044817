# A resumed acceptor did not ask those who knew better

**Seen.** An acceptor was [resumed with its memory](resumed-with-its-memory.md) from a snapshot in which its process was stopped. Beside
a laggard it gave a head without acknowledged commits, although the catalog had a mark that exposed its disk.

**Cause.** Only a start asked the witnesses. A running acceptor heard from the catalog when it reported a new mark, so after its vote, and never while idle.

**Fix.** After a stop of over 5 s, whatever its cause, no reply counts until the catalog and the peers have been asked as at a start, or 2 s have
passed. They are also asked twice a second, which bounds the harm of a restore that no clock shows. An exposed disk is given up, as ever.

**Tests.** `a_process_that_was_stopped_in_the_snapshot_asks_the_catalog_before_it_counts`, in which a second process lives the future that is
undone; `an_idle_acceptor_learns_that_the_catalog_has_seen_it_further_on`;
`after_a_long_stop_no_reply_counts_until_the_witnesses_have_been_asked`; `a_peer_that_has_answered_before_still_exposes_a_running_acceptor`.

**Cost.** Two reads of the catalog a second for each acceptor, and four calls to each peer. If no controller answers, an acceptor that was stopped
for over 5 s counts 2 s later, and beside a dead one commits wait that long.

**Left.** It does not help if no witness that answers has heard of the lost commits, nor in the first half second after a restore that no clock shows.
Nor does it once [new records have reached the witness's mark](new-records-hide-a-restore.md), which [only such a restore](late-witness-is-outrun.md) still allows.
