# The repair of BRIN indexes spared a stale one, and locked tenants out

**Seen.** In an attack on [that repair](upgrade-and-copied-brin-map.md), the first three with data that 0.1 itself wrote.

1. After a `varchar` column had been widened under 0.1, its index still missed a row.
2. A database whose name is not UTF-8 failed the repair, so only an operator got into the branch.
3. `silt diff` called two branches the same, though one had dropped an index that the repair had marked as invalid.
   Dumps lacked it too, and any index on over 128 MiB was left so.
4. A repair that failed was not tried again while clients kept knocking, even if the cause had passed.
5. A tenant without any BRIN index was refused if the label could not be written.

**Cause.** `ALTER COLUMN TYPE` gives an index a new OID and new rows in the catalogs, and keeps its file. The host's client library
takes only UTF-8. `pg_dump` leaves out invalid indexes. Refused logins kept the compute awake. The label counted as part of the repair.

**Fix.** An index is spared only if it has its first file, and no transaction so old that its age has turned negative. The host
writes the database's name into the startup packet itself. An index that is not rebuilt gets a file without summaries and stays
valid, unless a prepared transaction has locked it. The diff lists invalid indexes. A compute whose repair failed
stops after five seconds without an operator, and the next one tries again. A label that cannot be written is only logged.

**Tests.** `a_stale_brin_index_does_not_pass_for_new_once_its_column_is_altered`,
`the_repair_of_brin_indexes_enters_a_database_whose_name_is_not_utf_8`, `diff_sees_an_index_that_is_invalid`,
`the_repair_of_brin_indexes_enters_closed_copies_and_runs_no_expression`,
`a_branch_whose_brin_index_cannot_be_set_aside_admits_only_an_operator`,
`a_tenant_without_brin_indexes_opens_though_its_repair_cannot_be_recorded`. None has a negative age.

**Cost.** In a copied database, a sound index that was truncated or rebuilt in place counts as suspect too. While a repair keeps
failing and clients keep trying, a compute starts every few seconds.
