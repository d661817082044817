# A repeated vouch let an old disk vote

**Found by** a model's outside test of the clients and the API, and its second part by reading.

**Showed** when a true vouch was repeated under its `Idempotency-Key`, after the acceptor had started again on a snapshot of its disk.
The branch opened without 20 acknowledged rows. A repeated drain undid a resume in the same way. After the first fix, a vouch whose first attempt
had reached no controller still covered whatever start ran when the client repeated it.

**Cause.** Requests about nodes wrote no receipt. And a vouch named only the disk's identity, which a snapshot shares.

**Fix.** A vouch names one start of the acceptor, which takes it only for that start. The list of nodes gives each node's `start`, and the advice in `silt status`
has it in the command to copy. Without `--start`, the client looks up the present one first. It asks each controller once and for 5 s at most, since a look-up
that waited for the controllers' return would bring the fault back.

A request to the API that names no start still works. It is for the start that runs when it first arrives, which its receipt records before it acts.
A drain, a resume and a removal write their receipts with their effects.

**Cost.** `silt node vouch` without `--start` makes one more request, and fails at once if no controller answers. A controller of 0.3 lists no start and refuses a request
that names one, so during an upgrade the command may have to be given again.

**Tests.** `a_repeated_vouch_does_not_cover_a_later_start`, `a_vouch_that_reached_no_controller_does_not_cover_a_later_start`, `a_repeated_drain_does_not_undo_a_resume`.
