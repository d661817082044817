# A page server dropped the last copy to free memory

**Seen.** By reading, and then in tests. A server that was not the owner dropped what it had ingested beyond a newer manifest
when it adopted that. A new owner did so if one record did not fit in memory, or if the disk or object storage failed just then. And an
idle timeline left memory with it. With two acceptors lost, that is the last copy of those commits.

**Cause.** Each took it for granted that the acceptors still have whatever is not uploaded.

**Fix.** Every adoption of a manifest [ingests the rest again](new-owner-drops-the-last-copy.md), or else fails and changes nothing.
A large record is copied from layer to layer, and a full disk overflows to object storage. An idle timeline leaves only once an acceptor
or object storage is found to have its WAL; failing that, an owner uploads it.

**Tests.** The five in `layers/tests/store/last_copy.rs`, and `an_idle_timeline_does_not_leave_a_page_server_with_the_last_copy`.

**Cost.** Ingest pauses for the last part of an adoption. An idle timeline leaves a second later, or up to a day later if no copy is
found. A page server is still no durable store: a restart or a damaged local layer takes that WAL from it.

## Saving it sooner

Only idle timelines were checked, so a last copy stayed in memory for as long as anyone read it. Each timeline that is not uploaded is now checked every minute, at
three small calls, and its owner uploads what the acceptors lack. The test is `the_last_copy_of_a_timeline_in_use_is_uploaded_unasked`.

That does not end the loss: the open bug's script kills the server within seconds of the disks' loss. No shorter period would, since the server can as well die first. Only a copy on its
disk that each commit waits for would, and that is a fourth acceptor.
