# A controller whose clock was behind accepted an expired token

**Open** for operators' tokens before the first comparison, and where most clocks are behind.

**Seen** in a test, after a reading: a token that had been refused worked again once its controller ran an hour behind.

**Cause.** The expiry was compared with the controller's own clock alone.

**Fix.** A token has expired if that clock or [the cluster's time](../../docs/internals/controller.md#times) says so.
A tenant's token that can expire is answered as unavailable until the controller has compared clocks once.
**Tests.** `a_slow_controller_that_has_read_no_other_clock_refuses_an_expired_token` and `a_slow_controller_refuses_an_expired_token`; the planted bug is `tokens-trust-one-clock`.

**Cost.** A controller that starts while fewer than two acceptors answer serves no such token. Tokens expire early while most acceptors' clocks are ahead. One that a slow controller makes is short-lived there too, as it was on the others.

**Left.** To refuse operators' tokens too would stop the API just when they need it. The count of elapsed time would not do either: it stands still while no controller runs,
and takes new tokens for old beside a clock that is ahead. A controller that is ahead still gives a token a later expiry, which it shows.
`such_a_controller_refuses_an_operator_s_expired_token` is expected to fail.
