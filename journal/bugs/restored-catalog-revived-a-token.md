# A restored catalog accepted a revoked token, with no consent asked

**Found by** a model's outside test of restores.

**Problem.** A token was revoked while object storage was down, and the catalog was lost. Before the witnesses were up, the token got a URL from the restored one.

**Cause.** A token's check did not wait for the catalog to be vouched for.

**Fix.** The restore leaves a row. Until the witnesses answer, the API then serves only what an operator needs to end that wait. Operators' tokens get no more than that, since they are revoked too.

**Cost.** None after a plain restart.

**Left.** A copy that is put in place by hand looks like a restart, which must not wait. Logins go on, since branches with a majority must, so a replaced password works until the witnesses answer.

**Test.** `no_revoked_token_gets_a_url_before_the_witnesses_have_answered`
