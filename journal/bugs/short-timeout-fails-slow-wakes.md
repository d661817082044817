# A short `connect_timeout` failed slow wakes

**The problem.** URLs went from `connect_timeout=5` to 2, and named their gateways again to make up for it. That works only if the driver moves on.
With a wake held for 4.5 s, psql, psycopg2, psycopg 3.3, asyncpg and JDBC connected. Debian's psycopg 3.1.7 and Ruby's `pg` 1.4 failed after 2 s.
They drive libpq's asynchronous login, and give up at the first timeout. Replacing a frozen host takes longer than that.

| Option | Verdict |
|---|---|
| go back to 5 s | a frozen gateway costs every older URL 3 s more, and those drivers still fail at 5 s |
| send notices while waiting | libpq takes none before `AuthenticationOk`, which is the backend's to send |
| send SCRAM's last message a byte each 500 ms | chosen: both drivers time each silence, and any driver must take a message in pieces |

**The cost.** None for a quick login: the message is still one write, now after the backend is found. Its 55 bytes last for 27 s.
The look-up of the password comes earlier, and has no such cover.

**Two smaller faults.**

- `silt run --driver rails` took the timeout out of a URL with one gateway, but still set `PGCONNECT_TIMEOUT=2`.
- With five attempts and the first gateway dead, two were left, or 4 s where there had been 5. The last also went to the dead one,
  whose error then hid the live one's. There are now six.

Tests: `drivers_that_try_no_other_gateway_after_a_timeout_outlast_a_slow_wake`, `a_url_with_one_gateway_has_no_timeout`.
