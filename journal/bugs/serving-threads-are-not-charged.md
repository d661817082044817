# The threads that serve a compute are not charged to it

**Open.** Found by a model's review of `SECURITY.md`. A shell in a compute can keep its host's runtime and 64 mailbox threads busy, at the host's priority.

No fix was built. These were weighed:

- *Move a mailbox's thread into the compute's control group.* Under v2 a thread cannot leave its process's domain, and many hosts have no groups.
- *Give it the compute's niceness.* That needs no privilege, but the thread takes the page cache's locks, so a starved fork would hold up primaries' reads.
- Neither reaches the runtime, which answers the same reads on a channel. That needs a budget of time for each compute, which is a new feature.

**Test.** `a_thread_that_serves_a_fork_gets_no_more_of_the_processors_than_the_fork` is expected to fail.
