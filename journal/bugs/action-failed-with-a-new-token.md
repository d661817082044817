# The Action failed once its token was renewed

**Found by** a model's outside test of tokens.

**Showed** as "can use only the forks that it made", for every pull request that had a fork, until that expired.

**Cause.** A token with `--from` uses only its own forks, and the Action knew one name for a pull request's.

**Fix.** If that fork bears the Action's label and the token is denied its URL, the Action adds a digest of the token to the name. It looks for that name first, so the choice outlasts the old fork.

**Not chosen.** Letting a token take over another's forks: those may show what it must not see, and a leaked token could delete them.

**Cost.** Two more requests for each run of the Action. The pull request's URL changes, and the old fork stays until it expires.

**Test.** `the_github_action_goes_on_with_a_new_token_for_its_source`
