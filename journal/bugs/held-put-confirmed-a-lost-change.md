# A put that was held up through a restore confirmed a lost change

**Found by** the simulation of the catalog's witnesses, which then left the case out.

**Seen.** A controller raised the edition, and paused in its put. The catalog was restored, and another controller raised it twice. The put landed, and the client was told of success.

**Cause.** Without witnesses, nothing was checked after a put. A check would have passed too: the edition was settled by then, and the catalog forgot who had made settled editions.

**Fix.** The catalog keeps the last raise of each of the latest 16 starts. A controller looks for its own there in each raise and after each put, settled or not, and stops if it is missing.
Earlier releases shorten that list, so this holds from cluster version 5 on.

**Not chosen.** One entry for each controller's name would change the witnesses' messages, and fail a frozen machine whose replacement has its name.

**Cost.** While there are no witnesses, each change waits for one more listing and two reads of the catalog. With them, a raise carries up to 16 entries instead of one or two.

**Tests.** `a_put_that_is_held_up_through_a_restore_confirms_nothing`, in the simulation and in the controller. The planted bug is `own-raises-settle`.

## A pause before the raise

**Problem.** A change and its raise are two transactions. A controller that paused between them had no raise to miss, and confirmed the change on the restored catalog.

**Fix.** Each commit leaves a row, its *trace*. The next raise reads those rows in its own transaction, and the controller stops if one is missing. Later commits delete them. Earlier releases pass over the table.

| Weighed on paper | Why not |
|---|---|
| One row for each start, with a count | commits land in any order, and the first after the restore would hide the loss |
| That row, compared by each commit | all of a controller's commits would conflict |
| etcd's revision | other controllers' commits take a restored etcd past it |

**Cost.** One more put and one more deletion within each commit to the catalog. The raise guesses the rows, so it waits no longer unless it covers over 100 commits.

**Test.** `a_restore_between_a_change_and_its_raise_confirms_nothing`.

## A pause after a repeat

**Problem.** A repeat only *read* the receipt of another controller's change. So it had no trace, and reported success on a catalog that lacked the change.

**Fix.** A transaction that finds its request's receipt commits a trace, with all that it read unchanged. It does not rewrite the receipt, so copies of a request do not conflict.

**Cost.** A commit to the catalog for each such transaction of a repeat.

**Left.** A read, or a refusal such as "already exists", can still tell of another controller's change that a restore undoes during the pause. A trace would cost each of them a commit; that was not built.
A pause through 16 starts of other controllers goes unseen too.

**Tests.** `a_restore_between_a_repeat_and_its_raise_confirms_nothing`. `a_restore_between_a_refusal_and_its_raise_confirms_nothing` is expected to fail.
