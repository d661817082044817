# A time's URL ends within the history window

**Open.** Found by a model's outside test of the core.

The URL names the last commit before the time, and the horizon passes that for the uploaded end. No fix was tried: the horizon could stop at a commit.
