# A swapped schema emptied a copied table

A loader that builds `next` and renames it to `live` did so during an import. The import succeeded, with 0 of `live.t`'s 100 rows.

The snapshot locks every table, but `ALTER SCHEMA ... RENAME` needs no lock on a table, and names are looked up in the present catalog.
So the read met the new table, whose rows the snapshot cannot see. With masking, an older table could have been read by another's rules.

SQL cannot read a table by its OID, and a role that only reads cannot lock a schema. The first fix checked after each read that the
name still had its OID. That passed if the schema was swapped back meanwhile, and in any case came after the wrong rows had reached the WAL.
The first test of this did not fail: the session had cached what the name meant. It did once the swap back made 300 tables too.

| Option | Trouble |
|---|---|
| Send or test each row's `tableoid` | the wrong table mostly shows no row. It does for sequences, which always have one |
| Look in `pg_locks` after the read | the rows have left by then, and each look stops production's lock manager |
| Name the table again in the same statement | two lookups can find two tables |
| **Name it once, in a `WITH`, and test that row type in the `OFFSET`** | an odd query, whose error has to be translated |

On Postgres 15 to 18 the plan is the same scan of a range under a `Limit`, and the test runs once.

Definitions had the same fault. `pg_dump` has Postgres print views, indexes and keys, which it does with the present names, so a view could
arrive over the other schema's table. Once they are read, every row of `pg_namespace` in the snapshot must now still be the present one.
That takes one more connection, and a `GRANT` on a schema in those seconds fails the copy too.
