# A session that began without a pass stayed slow for life

**How it showed.** A pool that connected through `silt proxy` just after its host had started, while the branch moved to other acceptors, or
after the proxy's first round was lost, took two round trips for each statement until it reconnected. No release had this fault.

**Cause.** The host named a session only together with a pass, and the forwarder needs that name to ask for one later.

**Fix.** The host names every forwarded session. One without a pass begins as if the term ports had fallen silent, which the forwarder recovers from.

**Cost.** A busy session that never gets a useful pass asks its host once in 30 s, in the background, and more often in its first minute.

**Test.** `a_session_that_began_without_a_pass_gets_one_later` in `crates/forwarder/src/tests`.
