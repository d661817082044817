# Announcements of the saved position piled up for a slow acceptor

**Seen.** By reading, after [the fix for heartbeats](heartbeats-pile-up.md), and then in a test. An acceptor's window was full, and it answered
just often enough to keep its connection. It was still sent about 330 bytes for each commit: 1.3 MB beside its window after 3,000.

**Cause.** A `Commit` request gets no reply, so neither the window nor the count of unanswered requests covered it.

**Fix.** An announcement counts as outstanding until a later request is answered, and with 1,024 outstanding the next is dropped.
Every append and heartbeat tells the saved position too. The same case now stops at 0.7 MB, half of which is heartbeats.

**Test.** `announcements_do_not_pile_up_for_an_acceptor_that_lags`, which fails with the planted bug `announcements-pile-up`.

**Cost.** Such an acceptor learns the saved position with its next append or heartbeat. If the writer stops first, it is left
as one that was not connected.

**Held** on review, by reading. Any later reply frees the count, and so does a lost connection. Heartbeats resume with the replies, and carry what a dropped announcement would have.
