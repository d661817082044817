# A node that kept restarting was never down

**Seen** by reading, once an acceptor [exits without its volume](stand-ins-in-turn.md). Its service starts it again each second. It would
be listed as starting for ever, `SiltNodeDown` would not fire, and its WAL would not move to a spare.

**Cause.** Each run sends a heartbeat before it fails, and any heartbeat ended a node's silence.

**Fix.** After three starts without serving, only a heartbeat that says it serves does.

**Test.** `a_node_that_keeps_starting_and_never_serves_is_gone`.

**Cost.** Such a node is listed as down, not as starting, during the start that at last succeeds.
