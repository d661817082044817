# A rescue gave up a page server that stalled

**Showed** with real processes. `silt rescue` listed all commits as kept, and the page server that alone had them paused for a few seconds.
`--accept-loss` then listed anew, gave them up, and only afterwards printed that the server "may hold more".

**Cause.** [The fix for a stalled acceptor](rescue-ignores-a-stall.md) accepted the silence of any page server that was down, which a short stall is enough for.

**Fix.** A rescue refuses unless each silent page server is named in `--switched-off`, or has been removed. So it does for a silent acceptor that is no member:
a former one can have the last copy, and was given up in the same way. Under `silt up` the command itself names a page server that has ended:
its pid file is not locked, its port is free, and the controllers know it by that address.

**Failed attempt.** The first fix took a refused connection as proof that the process had ended. A firewall that rejects looks the same, and the commits were given up.
Nothing else in the product tells a refused connection from any other failure.

**Tests.** `a_rescue_does_not_give_up_a_page_server_that_stalls`, `a_rescue_does_not_give_up_a_page_server_behind_a_firewall_that_rejects`,
`a_rescue_does_not_give_up_a_former_member_that_stalls` and `only_its_own_machine_can_tell_a_rescue_that_a_page_server_has_ended`.
`a_rescue_says_what_it_cannot_reach_and_never_shows_it_again` gives up a paused server on purpose, and now names it.

**Cost.** Every dead page server or acceptor must be named, even one that never had the branch.

**Held** on review of the first fix: the changed test keeps every assertion, and the rescue's other end-to-end tests pass unchanged.
