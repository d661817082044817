# A swapped schema emptied a copied table

A loader that builds `next` and renames it to `live` did so during an import. The import succeeded, with 0 of `live.t`'s 100 rows.

The snapshot locks every table, but `ALTER SCHEMA ... RENAME` needs no lock on a table, and names are looked up in the present catalog.
So the read met the new table, whose rows the snapshot cannot see. With masking, an older table could have been read by another's rules.

SQL cannot read a table by its OID, and a role that only reads cannot lock a schema. So each read of a table or a sequence is now
followed by a check that its name still has its OID. For a table that goes with the `COMMIT`, and costs no round trip.
A schema that is swapped and swapped back within one read would still pass.
