# New secrets brought an operator's token that was revoked already

**Found by** a model's outside test of access.

**The fault.** After `silt token revoke 0`, replacing the secrets gave an `operator.token` that was refused too, and voided all others. The API was closed for good.

**The cause.** Every such token has the id 0, and the revocation did not say which key had signed it.

**The fix.** `switch` dates the new signing key, always later than the one before. The revocation holds for keys up to its own date, which is never earlier
than that of the controller's key or the caller's. `--keep-tokens` keeps the date, and the former key keeps its own until `retire`. A cluster that is
locked out opens after one more rotation.

**Not chosen.** A controller of 0.2 would refuse a token with another id. A list of keys in the row could not say which a revocation by 0.2 meant.

**The cost.** After a rotation, that token's signature is checked up to three times. Mistakes refuse: a controller of 0.2 refuses all such tokens, a `switch` by 0.2
gives no date, and one whose clock is behind the revocation must be followed by another rotation.

**Test.** `only_a_new_signing_key_brings_an_operator_s_token_that_is_not_revoked`.
