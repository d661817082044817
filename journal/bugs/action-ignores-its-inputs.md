# The Action reset to the old parent, and took a wrong URL for a deleted branch

**Found by** a model's outside test of the clients.

**Showed** when a workflow changed `from` to a masked branch: `reset` went on giving forks of `main`, with the old time to live.
With a slash at the end of `url`, `delete` succeeded and deleted nothing.

**Cause.** Silt resets a branch to its recorded parent, and nothing compared that with `from`. And any `not_found` counted as "gone already".

**Fix.** No URL is given out unless the same reply names `from` as the parent. If the parent differs, or was deleted, `reset` deletes the fork and makes it anew.
It then renews the time to live as `create` does. `delete` asks for the tenant first, and a slash is trimmed.

**What the first fix broke,** as a model's review of it found. An omitted `from` meant `main`, so such a `reset` turned a masked fork into an unmasked one.
It now means the present parent. And a misspelt `from` deleted the fork before it failed, so a trial fork now comes first.

**Other ways.** A refusal would keep the URL, but fail every open pull request until somebody deletes its branch.

**Cost.** A new parent means a new URL. `reset` and `delete` each make one more request.

**Test.** `the_github_action_follows_inputs_that_change`.
