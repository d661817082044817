# A restored catalog accepted a revoked token, with no consent asked

**Found by** a model's outside test of restores.

**Problem.** A token was revoked while object storage was down, and the catalog was lost. Before the witnesses were up, the token got a URL from the restored one.

**Cause.** A token's check did not wait for the catalog to be vouched for.

**Fix.** The restore leaves a row. Until the witnesses answer, the API then serves only what an operator needs to end that wait. Operators' tokens get no more than that, since they are revoked too.

Logins wait too, since a replaced password would work.

**Cost.** None after a plain restart. After a restore, even a branch that has a majority takes no login until the witnesses have answered, or are given up.

**Left, with no fix.** A copy that is put in place by hand. Take two runs in which the witnesses are silent. In one the controller stops at the moment of the copy, and restarts.
In the other it goes on, has a revocation confirmed by the witnesses alone, and gets the copy of its disk back. Its disk and object storage are the same in both, and no other node need have heard of the revocation.
In the first, branches with a majority must go on, and the past must be readable with no acceptor at all. So the token works in the second.
A revocation that waited for object storage would tell them apart, but could not be confirmed in an outage.

**Tests.** `no_revoked_token_gets_a_url_before_the_witnesses_have_answered`, `nor_does_a_replaced_password_log_in`. `nor_does_a_copy_that_was_put_in_place_by_hand_take_a_revoked_token` is expected to fail.
