# A repeated purge destroyed an earlier tenant of that name

**Found by** a model's outside test of branch management.

**Showed** when `shop` was deleted by mistake, and a new `shop` was purged to free the name. That failed for want of a majority, and finished by
itself. The operator ran the command again, as the manual says, and it purged the first `shop`. Branches had the same code.

**Cause.** `--purge` had two meanings, and chose by whether the name was in use. The first run changed which one applied, and each run has a new key.

**Fix.** `--purge` alone acts only on what has the name. What was deleted before is purged by its id, on a route of its own: a controller of 0.2
would ignore a new parameter, and purge the live namesake. A purge of a free name that has such rows is a conflict, so `--if-exists` does not hide it.
`--id` refuses `--if-exists`: a model's review found that this took a controller of 0.2's unknown route for success.

**Other ways.** The second meaning could stay wherever no namesake has come and gone since. That needs a record of each name's last holder, written by every deletion.

**Cost.** Scripts that purge what is deleted must give the id.

**Tests.** `a_repeated_purge_spares_what_was_deleted_under_the_name_before`, `a_purge_takes_only_the_namesake_with_its_id`.
