# Two outages fired no alert

**Found by** a model's outside test of the operator's tools, with Prometheus.

**Showed** when two acceptors came back on empty disks, and when every controller was dead.

**Cause.** One rule counted processes and not disks. The other read a metric that only controllers publish.

**Fix.** The leader counts the branches that have no running majority, and `SiltQuorumLost` fires on that. `SiltNoController` fires when none serves.

[A wait for a vouch](vouch-was-due-without-an-alert.md) was added later.

**Cost.** All timelines' rows are read when the running acceptors change, and every 10 s while one is stranded.

**Tests.** `deploy/alerts-test.yml`; the first test of a rescue in `log/rescue.rs` waits for the count.
