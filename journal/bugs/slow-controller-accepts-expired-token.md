# A controller whose clock was behind accepted an expired token

**Open** for a controller that has no right clock to compare its own with.

**Seen** in a test, after a reading: a token that had been refused worked again once its controller ran an hour behind.

**Cause.** The expiry was compared with the controller's own clock alone.

**Fix.** A token has expired if that clock or [the cluster's time](../../docs/internals/controller.md#times) says so.

**Test.** `a_slow_controller_refuses_an_expired_token`; the planted bug is `tokens-trust-one-clock`.

**Cost.** No request. Tokens expire early while most acceptors' clocks are ahead. One that a slow controller makes is short-lived there too, as it was on the others.

**Left.** A controller knows no better until its first comparison, just after its start if acceptors answer, or if most of them are as slow. To refuse tokens until then would stop
the API just when an operator needs it. The count of elapsed time would not do either: it stands still while no controller runs, and takes new tokens for old beside a clock that is ahead.
Neither was tried. A controller that is ahead still gives a token a later expiry, which it shows.
`a_slow_controller_that_has_read_no_other_clock_refuses_an_expired_token` is expected to fail.
