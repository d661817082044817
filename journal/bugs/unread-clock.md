# A time was answered while its host's clock could not be read

**Seen.** A host that gateways reached and controllers did not kept its writers, and lookups took its clock for right.

**Cause.** A host that did not answer cast no doubt until it answered again.

**Fix.** A lookup is unavailable while its tenant has a writer on such a host. It goes on if another controller reaches the host, and so
records a doubt within a second, or if [the host is lost](clock-of-a-dead-host.md).

**Test.** `no_time_is_answered_while_a_host_commits_whose_clock_no_controller_can_read`.

**Cost.** That tenant needs LSNs for as long as the partition lasts, and its lookups wait until a host that has died counts as down.
