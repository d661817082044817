# A cancel and a timeout were ignored in an outage

**Seen.** By models' outside tests of pages and of other testers' leads, on 0.2. A cancel that came while two acceptors were paused was dropped, and its statement committed.
And a wait for pages outlasted `transaction_timeout`.

**Cause.** The host admitted a cancel like a session, only after a quorum's word. The library's list of pending interrupts lacked the one that came with Postgres 17.

**Fix.** A cancel gets no answer, so it is passed on at once. The list has that timeout. Neither costs anything.

**Tests.** `a_cancel_needs_no_majority`, `a_wait_for_pages_gives_way_to_the_transactions_timeout`.
