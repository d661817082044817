# Protection and revocation hid what a fork's maker may see

**Found by** a model's review of [the check of resets](reset-showed-originals-to-a-token.md).

**Showed** twice. Once a `--from` token's fork had been protected and unprotected, a reset showed originals to the URL that the token had fetched.
And once such a token was revoked, a harmless reset was refused if the parent had ever been reset, even before the token was made.

**Cause.** The check asked whether the maker may still use the fork, where it matters whether it may still have the password. A revocation deleted the token's row,
and with it the state of the parent that the token was made for.

**Fix.** The check ignores protection. A rotation forgets the maker of a fork that was ever protected, since that cannot fetch the new password.
A revoked token with a source keeps its row, marked as revoked, which 0.2 refuses and hides too.

**Cost.** One row for each such token. A fork whose token was revoked earlier, or that was protected and rotated earlier, may need one rotation, as the refusal says.

**Tests.** `a_token_s_url_counts_after_its_fork_is_protected_until_the_password_is_rotated`, `nobody_resets_a_token_s_fork_to_what_the_token_may_not_see`.
