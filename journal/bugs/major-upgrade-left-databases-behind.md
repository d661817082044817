# The documented major upgrade left databases behind

**The fault.** The manual moved a tenant to a newer Postgres with `silt tenant import --postgres 18 --from URL`. That is a copy over SQL, so it took one database, printed a line for each
other one, and exited with 0. Nothing noticed a write to the old branch after the copy's snapshot.

**The options.** A command that upgrades in place, under the same URL, needs a tenant whose timelines have different versions, and was not built. A copy over SQL of each database would make several tenants of one.
`pg_upgrade` between an export and an import of files keeps everything, and is now [`deploy/upgrade-postgres.sh`](../../deploy/upgrade-postgres.sh).

**Against lost writes,** the script compares the old branch's LSN after a stop with that of the export. It does so before and after it rotates the old password. Rotating first would have been simpler,
but then each refusal by `pg_upgrade` would have cost the application its URL.

**What the bare three steps got wrong:**

- `pg_upgrade` drops the settings of `ALTER ROLE ALL`, which is where an import keeps its source's time zone. The script copies that row.
- The import took the time zone from the `postgresql.conf` that `initdb` had written for the operator's machine. The script uses the export's file.
- `pg_upgrade` only warns when the new programs have another ICU, and keeps the indexes. The script stops.
- `pg_authid` holds passwords that a rotation has voided, and the import would have made them valid again. The script voids all of them, and names the roles.
