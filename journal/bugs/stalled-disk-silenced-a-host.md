# Starts on a stalled disk silenced a host

**Found by** a model's outside test under stress.

**Seen.** A host's disk stalled for 6 s while runs started. It answered no ping, and another tenant's session was cut.

**Cause.** A start made its scratch, read its statistics and removed its files on threads of the async runtime, until all of them waited.

**Fix.** Those calls take one of 32 blocking threads, which leaves the rest to page reads. A start or a stop goes on without statistics after 2 s.

**Cost.** Two hand-overs between threads for a start without a spare, one with.

**Test.** `a_start_that_waits_for_the_disk_holds_up_no_running_compute`.
