# New records hid a restore from the witnesses

**Seen.** In a test of the engine, not in a cluster: after a long stop, one vote raised the disk's sequence to that of a lost commit
before [the witnesses had been asked](resumed-asked-no-witness.md). Their mark then exposed nothing.

**Cause.** A start leaves a gap in the sequence, in which lost marks stay for good. A machine that is resumed with its memory makes no start.
Its replies did not count until it had asked, but it carried out the requests.

**Fix.** After a stop of over 5 s, the committer writes nothing until the witnesses have been asked, or 2 s have passed.

**Test.** `after_a_long_stop_no_record_hides_a_lost_one_from_the_witnesses`.

**Cost.** Requests that change something wait that long, where they were answered at once but did not count. Each batch reads the uptime once more.

**Left.** A restore that no clock shows. For [a witness that answers later](late-witness-is-outrun.md), a long stop now leaves a gap too.
