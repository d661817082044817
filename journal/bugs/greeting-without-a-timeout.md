# A gateway waited for ever for a silent backend

**Seen.** Found by reading. If a host on another machine froze as a session began, or its backend said nothing, the session
kept its place even after its client had gone.

**Cause.** `read_greeting` had no limit, and the host was watched only afterwards.

**Fix.** It has 60 s, and the host is watched meanwhile.

**Test.** `a_backend_that_says_nothing_is_given_up`.

**Cost.** Such a login fails if its backend takes longer to start.
