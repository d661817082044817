# A repeated vouch let an old disk vote

**Found by** a model's outside test of the clients and the API.

**Showed** when a true vouch was repeated under its `Idempotency-Key`, after the acceptor had started again on a snapshot of its disk.
The branch opened without 20 acknowledged rows. A repeated drain undid a resume in the same way.

**Cause.** Requests about nodes wrote no receipt. And a vouch named only the disk's identity, which a snapshot shares.

**Fix.** A vouch records the acceptor's present start in its receipt, before it acts, and the acceptor takes it only for that start. So a controller
that is paused in between cannot vouch for a later one either. A drain, a resume and a removal write their receipts with their effects.

**Cost.** None. An acceptor of 0.2 does not compare the start. The start is that of the first attempt that arrives, since the client names none.

**Tests.** `a_repeated_vouch_does_not_cover_a_later_start`, `a_repeated_drain_does_not_undo_a_resume`.
