# Somebody else's reset showed originals to a token

**Found by** a model's outside test of the clients.

**Showed** after an unmasked refresh. A token with `--from` could not reset its fork, but an operator could, and the token then read the originals.

**Cause.** A reset or a restore checked only the caller's right to see the new state, while the fork's maker keeps its URL.

**Fix.** Both must have it, until the maker's token has ended and the fork's password was then rotated. To change the password instead would have broken the promise that a URL outlives a reset.
Forks that were reset so earlier cannot be told from others; the changelog says what to do.

**Cost.** Such a reset reads the token's row.

**A model's review of the fix** found the same way through a replacement, and through the URL of an expired token. It also found that nobody could now restore such a fork to
a time before its first commit, as its token never could: that time meant a commit of the parent from before the fork. It now means the fork's start.

**Tests.** `a_token_s_fork_is_restored_to_a_time_before_its_first_commit`, `nobody_resets_a_token_s_fork_to_what_the_token_may_not_see`.

A second review found [two more faults](protection-and-revocation-hid-a-forks-maker.md).
