# Open: a forged source

**Seen.** A source's superuser edited the stored tree of a function, so that its `UPDATE pg_authid` asks for no privilege. After the
import, `app` called it.

**Cause.** An import keeps pages, and Postgres trusts the trees, types and casts in them.

**Not fixed.** A search of the trees for that field would prove nothing: their reader ignores the names of fields, and a wrong type
in a tree, or a cast without a function, lets a query misuse memory instead.

Nor would it be enough to parse every tree again as an ordinary role, and to drop such casts. We changed ten bytes of a row of an
ordinary table into an indirect TOAST pointer, which is an address in memory. `SELECT` followed it, with no forged catalog at all. So a
sound check would have to verify every value of every type, nested or compressed, every page of every index and every prepared
transaction's state, extensions' formats included. Postgres has no such tool: `amcheck` reads no values, and only B-trees.

What is sound is to keep no page: to dump the copy, and to load that as `app` into a new cluster. That is another kind of import. It
loses prepared transactions, OIDs and all that only a superuser may create, and it rebuilds every index. Whoever distrusts a source's
superusers can do it today, with `pg_dump`.

A row can also hide in the future. With `pg_resetwal` we set the next transaction id back, behind an insert into `pg_inherits`, and the row
appeared after the import. Queries cannot rule that out, since the sanitizer's own transactions may be what brings it to light.

This does break two promises: that an import brings no privileges, and that a fork's URL gives no superuser. Only that other kind of import keeps them, and `--logical` is one.

**Tests.** `a_stored_expression_that_was_forged_gives_no_power` and `a_row_from_a_source_whose_transaction_ids_were_set_back_gives_no_power`,
which are expected to fail.
