# A read-only compute that no controller reaches outlives a rotation

**Open.**

**Seen** in a test, after a reading. A host was out of reach, and `rotate-password` succeeded. With the controller then down, an old read-only URL opened a new session on that host.
It shows only its one position, and commits nothing.

**Cause.** A writer on such a host is fenced at the acceptors, but a read-only compute asks none. And a gateway goes by the password that it remembers while no controller answers.

**Not fixed.** Neither that host nor that gateway can have heard of the rotation. So either a rotation waits for a host that may be dead, until gateways have forgotten its logins,
or read-only URLs take no connection while controllers are down, which is promised too. Neither was tried.

**Test.** `a_new_password_closes_a_read_only_compute_that_no_controller_reaches` is expected to fail.
