# A revoked token finished a request that it had held open

**Open.** Found by a model's outside test of the clients.

**Showed.** A client sent a request's head, and its body after `silt token revoke` had returned. It got the password that a later `rotate-password` had made,
reset a branch, and as an operator made a new token. By always keeping one such request open, a holder could outlast any revocation.

**Cause.** The token was checked when the head arrived, and the body may take ten seconds more. Only forks, deletions and URLs check it again in their transactions.

**Tried.** The extractor of bodies read the token again once the body was there, at one more read of the catalog for changes other than forks and deletions.
It compiled, but its tests were not run, so it was left out. It would not cover a request that has arrived whole and then waits, for a stalled controller or for acceptors.
That takes a check in `Receipt::find`, and another before each answer with a URL.
