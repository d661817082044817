# A killed refresh left half a load in the past of `main`

A refresh points `main` at a fork of the branch that it loaded, and the command then purged that branch. Until then, or for an hour if
the command was killed, `--at` could fork `main` at a position with only some of the rows. A test that made the first request alone did so.

The controller now records the purge in the transaction that records the replacement. That alone would leave a gap, since anyone may
finish either change first. So the same transaction also raises the loaded timeline's horizon past every position, as the end of a purge does.
A cleanup already keeps all that is not uploaded of such a timeline, and `main`'s pin keeps its start.

Refusing positions before `main`'s fork would have been a second guard, which forks, restores and undeleted branches would each have had to inherit.
