# A rescue dropped the WAL of a survivor that stalled

**Seen.** The survivor paused for four seconds. The rescue dropped all that only it had, and did not name it.

**Cause.** One poll, whose failure was ignored. MISSING came from heartbeats, and not from who had answered.

**Fix.** MISSING comes from the answers. A rescue asks again for five seconds, and then refuses while any node that is not
down is silent, or any member that the operator has not named in `--switched-off`.

**Test.** `a_rescue_waits_for_a_survivor_that_stalls`.

**Cost.** An acceptor that is lost with its machine must be named.
