# A login to a started fork failed for an outage that was over

**Problem.** Logins to a fork that is started as it is made shared the fork's announcement, and its outcome. If object storage lost that one put, each login
of the next 10 s waited for it and then failed, although the store was answering again. Raises already avoid this: a caller takes no failure from a raise that began before it.

**Fix.** A login counts on an attempt that another request began for 2 s. If that has not succeeded by then, it makes its own, which later logins share.
To try again only after the failure would have kept the 10 s. Announcing twice is harmless, since the object is created once. A store that needs over 2 s for a raise gets more requests.

**Test.** `a_login_to_a_started_fork_outlasts_an_announcement_that_met_an_outage`.
