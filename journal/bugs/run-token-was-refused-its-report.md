# A run's token was refused its report, and ended tokens were listed

**Showed.** In one of four runs, the token of `silt run --give-token` could not read its own fork's report.

**Cause.** A token for a branch reads nothing from before the head at which it was made, since the branch may have been masked by SQL until then. A report starts at the fork.
The run's compute starts while its token is made, and the first WAL sometimes came first.

| Option | Outcome |
|---|---|
| Start the fork only after the token is made | Every such run waits longer, and no other token is helped |
| Allow the report if no transaction wrote before the token | An earlier holder's reads would show among the statements |
| Report from the token's head on | A tally cannot be split |
| **The maker says `since_fork`, which needs its own right to that past** | Chosen. `silt run` knows that nobody else has used its fork. The token's row is as before, with an earlier LSN |

**Also.** `silt token list` showed the tokens whose maker was revoked, because a revocation changes only that maker's row. The list now reads the makers of each page.
It still shows a token whose branch is deleted, since that works again after an undelete.

**Test.** `a_token_for_a_branch_reaches_no_sibling_no_parent_and_no_earlier_state`.
