# A key that came with another body deleted a fork

**Found by** a model's outside test of branches.

**The fault.** Under one `Idempotency-Key`, `disposable: false` and then `ttl_seconds: 0` both took effect, as did a start and then a takeover.

**The cause.** An update without a time to live, and a plain start, neither looked for a receipt nor wrote one.

**The fix.** Both look first, and write one after their last step, so a request that was cut short runs again. A takeover's receipt still has no digest of
its body, with which a controller of 0.2 would refuse the repeat. A plain start knows it by that.

**The cost.** A read and a write of the catalog for each such request. Logins and forks are not among them.

**Test.** `an_update_and_a_start_refuse_a_key_that_came_with_another_body`.
