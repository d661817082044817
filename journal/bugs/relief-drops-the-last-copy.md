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

## An orderly stop

A drain saved a last copy, but `silt node stop`, or SIGTERM to a lone server, dropped it. A server that stops in order now uploads the WAL that acceptors seem to have lost: those that answer lack it,
none shows it within a second, or one answers from another disk. If all refuse the connection, as in `silt down`, it uploads nothing. That adds at most 5 s to a stop.
The test is `a_page_server_that_is_stopped_in_order_uploads_its_last_copy`.

**For a crash no fix exists.** Both disks that flushed the commit are gone, and so is the one process that had read it. The same end comes about if the disks go before any page server has read it,
and then no rule of a page server can matter. A server that is not the owner still cannot upload; a drain makes it the owner first.

**The upload at an orderly stop is undone, with its test.** In a model's outside test, a page server that was paused through a restore of the cluster seems to have uploaded undone WAL, and the branch no longer started.
