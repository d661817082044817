# The check of the promises could blame Silt for damage that stock Postgres reports

**Seen** on stock Postgres 15.18, with the check's own schema and statements, and a debugger to hold two backends where Silt may wait for a page.
`vacuum full entries` failed with XX001, "unexpected chunk number 32 (expected 0) for toast value", beside each of three migrations.
The check counts that as damage. No run of `make promises` is known to have met it.

**Cause.** A migration's statement begins while a write deletes a large entry. The write commits, and the rewrite starts, with a horizon that keeps the deleted row.
The migration then waits for `entries`, and gives up after its 3 s. The horizon moves, and the rewrite prunes chunks of the row that it is copying.

**Fix, in the check.** Before that statement, a second session takes a snapshot and the client waits until none is older. So the horizon stands still.
The checker is unchanged, and XX001 still needs a fault that explains it. Excusing the error would have hidden a wrong page of the TOAST table.

**Test.** By hand only: with that snapshot, the same three cases passed on stock Postgres.

**Cost.** One more connection. That rewrite waits for statements that had begun before it, and still runs beside later ones.

**Held** on review. Stock Postgres was also found to report such damage for [seed 905](../../docs/promises.md), so the check was wrong; the three cases were not repeated.
No limit or verdict changed, and `vacuum full cells` still runs while the horizon moves. The second connection and the wait fall within the attempt's 15 s, and
a timeout there breaks no promise. On stock Postgres the wait sees another role's older snapshot, and ends with it. Seed 1 kept all at load averages of 200 to 360.
How often that rewrite succeeds was not measured, before or after.

**`CLUSTER`'s "missing chunk number 0" is Postgres's own too.** On stock 15.18, a session replaced a table's rows and ran `CLUSTER`, while another with an older snapshot committed DDL.
33 of 300 rounds gave that error, and none of 300 in which the snapshot outlasted the `CLUSTER`. That the check's two failures were this race fits their records, but cannot be proved afterwards.
