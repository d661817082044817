# A frozen host held its clients

**The faults.** A gateway kept a copy of a socket that it had handed over only with TLS. Without, a primary's clients hung for the whole freeze.
And a failed `silt run` ended 12 to 14 s late, 10 of them in a login to list slow statements.

**The fix.** The gateway keeps the copy for every compute that can move, and shuts it down once the host misses its pings. `silt run` skips the login if the
log was incomplete and the host does not answer. Its deletion still waits out the fork's lease of 2 s.

**A trap.** The tests of fencing pause a host and expect its sessions to fail. They would now have passed without a fence, so they switch this off
with `keeping_frozen_sessions`.

**Tests.** `a_primary_s_session_without_tls_ends_when_its_host_freezes`, `a_failed_run_does_not_log_in_to_a_frozen_host`.
