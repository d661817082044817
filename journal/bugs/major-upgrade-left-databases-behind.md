# The documented major upgrade left databases behind

**The fault.** The manual moved a tenant to a newer Postgres with `silt tenant import --postgres 18 --from URL`. That is a copy over SQL, so it took one database, printed a line for each
other one, and exited with 0. Nothing noticed a write to the old branch after the copy's snapshot.

**Fix.** The manual says what that copy takes, and what to do about the other databases. The changelog asks those who have moved a tenant to check the old one.

**Left.** Moving a whole tenant is a feature. Commit `449a5076` has a script for it, with `pg_upgrade` between an export and an import, and its version of this file says what those three steps got wrong.
