# A rescue gave up a page server that stalled

**Showed** with real processes. `silt rescue` listed all commits as kept, and the page server that alone had them paused for a few seconds.
`--accept-loss` then listed anew, gave them up, and only afterwards printed that the server "may hold more".

**Cause.** [The fix for a stalled acceptor](bug-rescue-ignores-a-stall.md) accepted the silence of any page server that was down, which a short stall is enough for.

**Fix.** A rescue refuses unless that server is named in `--switched-off`, or its machine refuses a connection: a process that has ended holds nothing.

**Test.** `a_rescue_does_not_give_up_a_page_server_that_stalls`. `a_rescue_says_what_it_cannot_reach_and_never_shows_it_again` gives up a paused
server on purpose, and now names it.

**Cost.** A page server whose machine is off must be named, or removed from the cluster.

**Open.** A firewall that rejects connections, and does not drop them, looks like an ended process, so that server's commits are still given up.
`a_rescue_does_not_give_up_a_page_server_behind_a_firewall_that_rejects` is expected to fail. Not tried: to have every silent page server named, ended or not.

**Held** on review: the changed test keeps every assertion, and the rescue's other end-to-end tests pass unchanged.
