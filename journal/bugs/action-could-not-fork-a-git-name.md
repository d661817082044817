# The Action could not fork a branch by git's name for it

**How it showed.** Stacked pull requests give `from: feature/cart`, and the fork failed, since no branch of Silt's has a slash in its name.

**Cause.** The Action made a name of Silt's only from the input `branch`.

**Fix.** `from` gets the same name, or the one that this token took in its place.

**Test.** `tools::integrations::the_github_action_forks_a_branch_by_the_name_that_git_has_for_it`.
