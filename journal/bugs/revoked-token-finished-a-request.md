# A revoked token finished a request that it had held open

**Found by** a model's outside test of the clients.

**Showed.** A client sent a request's head, and its body after `silt token revoke` had returned. It got the password that a later `rotate-password` had made,
reset a branch, and as an operator made a new token. By always keeping one such request open, a holder could outlast any revocation.

**Cause.** The token was checked when the head arrived, and the body may take ten seconds more. Only forks, deletions and URLs check it again in their transactions.

**Fix.** Every other request with a JSON body, or none, reads its token again once the body is there. A caller can then no longer choose when its request acts.

**Cost.** One more read of the catalog for those changes. A fork, a deletion of a branch and a login have none.

**What is left.** A request that has arrived whole before a revocation can still act after it, or be answered with a later URL, if its controller stalls or it waits for acceptors. Checking in `Receipt::find` would close that,
but a change of several transactions could then stop halfway, and that was not tried.

**Test.** `a_revoked_token_keeps_no_connection_and_finishes_no_request`.
