# Somebody else's reset showed originals to a token

**Found by** a model's outside test of the clients.

**Showed** after an unmasked refresh. A token with `--from` could not reset its fork, but an operator could, and the token then read the originals.

**Cause.** A reset or a restore checked only the caller's right to see the new state, while the fork's maker keeps its URL.

**Fix.** Both must have it, for as long as the maker's token is valid. To change the password instead would have broken the promise that a URL outlives a reset.
Forks that were reset so earlier cannot be told from others; the changelog says what to do.

**Cost.** Such a reset reads the token's row.

**Test.** `nobody_resets_a_token_s_fork_to_what_the_token_may_not_see`.
