# Queued listings each waited a whole read timeout

**Seen.** With page servers paused and a `--read-timeout` of 10 s, twelve sessions that each opened a cold table had not all
failed after 50 s.

**Cause.** A compute lists one directory at a time, and reads for 64 requests at a time. The timeout began only at the front of
those queues.

**Fix.** A listing or a read is due one timeout after it arrived, plus two seconds in which the page client can give its own reason.

**Tests.** `listings_that_wait_for_each_other_share_one_read_timeout`.

**Cost.** A request that queued through an outage now fails, where it might have lived to see page servers return. If it lists
what a commit has dropped, that discards the compute.
