# A put that was held up through a restore confirmed a lost change

**Found by** the simulation of the catalog's witnesses, which then left the case out.

**Seen.** A controller raised the edition, and paused in its put. The catalog was restored, and another controller raised it twice. The put landed, and the client was told of success.

**Cause.** Without witnesses, nothing was checked after a put. A check would have passed too: the edition was settled by then, and the catalog forgot who had made settled editions.

**Fix.** The catalog keeps the last raise of each of the latest 16 starts. A controller looks for its own there in each raise and after each put, settled or not, and stops if it is missing.
Earlier releases shorten that list, so this holds from cluster version 5 on.

**Not chosen.** One entry for each controller's name would change the witnesses' messages, and fail a frozen machine whose replacement has its name.

**Cost.** While there are no witnesses, each change waits for one more listing and two reads of the catalog. With them, a raise carries up to 16 entries instead of one or two.

**Left.** A change and its raise are two transactions. A controller that pauses between them has no raise to miss, unless the copy also lacks its previous one.
The fix to try is a row for each start, which every commit of that controller writes and its raise reads. It was not built.
A pause through 16 starts of other controllers goes unseen too.

**Tests.** `a_put_that_is_held_up_through_a_restore_confirms_nothing`, in the simulation and in the controller. The planted bug is `own-raises-settle`.
