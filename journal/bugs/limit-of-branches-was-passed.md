# A tenant passed its limit of branches by a quarter

**Found by** a model's outside tests of branches and of access.

**Showed** as 489 branches under a limit of 400.

**Cause.** Each kind of token, on each controller, had its own allowance of a quarter of the room that it had once seen.

**Fix.** A controller keeps one estimate for each tenant, and holds both limits against it. It also counts in the background, after every 20 forks at the
default limit, and so learns what other controllers have added. Each further controller can pass the limit by that many, and by what it makes during a count.

**Cost.** Those counts. No fork waits for one.

**Tests.** `both_kinds_of_token_count_against_one_limit`, `a_controller_learns_that_another_has_used_up_the_room`.
