# Open: a false vouch or `--switched-off` loses commits

Both commands ask the operator for a fact that no node in reach knows. What follows are arguments, and not tests.

## A false vouch

**Seen.** In `scripts/open-bugs/false_vouch_loses_commits.py`. Acceptors A and B save a commit that C misses. A comes back on an older copy of its disk, B stays away,
and the operator vouches for A. The branch opens without the commit.

**No fix.** In a second history, A's machine crashes at the moment of the copy, nothing is committed, and B's disk is lost. A, C and the catalog are the same in both.
There the vouch is true, and must open the branch. To refuse it only leads the operator to a rescue, which ends at the same LSN. Once the branch has acknowledged
other commits from there, no one history holds them all.

## A false `--switched-off`

**Seen.** The host and two acceptors are only cut off from the controller. The operator names them, and the old writer [goes on beside the new one](rescue-fences-nobody.md).

**No fix stops that writer.** Its side sees just what it would if the controllers and the third acceptor were down, and there it must go on committing, for any length of time.
A lease from the controller would stop it, but commits must not wait for a controller. The rescue's side sees just what it would if those machines were destroyed.

## Keeping the commits apart

Neither argument shows that the commits must be *thrown away*. They are on the disks that were away.

**After a rescue they are now kept.** The task that [fences those acceptors](rescue-forgets-silent-members.md) seals the old timeline once a majority is back.
If that ends later than what the rescue kept, a fork there becomes the branch `late-TIMELINE`. The rescued branch still lacks the commits.
At first it gave up if a single acceptor was away, as a model's review found; it now waits while any majority can still form.
They must return before they are replaced or removed, within the history window, and while the branch [descends from](late-commits-were-dropped.md) the timeline that the rescue gave it.
The cost is a branch that somebody has to delete. Test: `commits_on_acceptors_that_return_after_a_rescue_get_a_branch_of_their_own`.

**After a vouch they are not.** The timeline goes on at the same LSNs, so B would have to save its WAL before it adopts the new history. That was not built.

It could not tell when to. A commit is acknowledged before any acceptor hears that it is saved. If B stopped in between, its disk is that of a third history, in which only B took the WAL, nothing was acknowledged, and the vouch is true.
So no rule keeps just the acknowledged commits. It would have to keep every tail that an election cuts after a vouch, and the branch would lack the commit all the same.
