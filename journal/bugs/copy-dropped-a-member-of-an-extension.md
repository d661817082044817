# A copy lacked a table that was added to an extension

**Found by** a model's outside test of copies.

**Showed.** After `ALTER EXTENSION ... ADD TABLE`, a copy over SQL succeeded without the table, and did not name it.

**Cause.** `pg_dump` passes over every member of an extension, and nothing checked that `CREATE EXTENSION` made them all.

**Fix.** [The comparison](../comparing-a-copy.md) finds the members that the rehearsal lacks. The definitions are read again, with `pg_dump`'s queries for members and their first
privileges narrowed in the relay, so it takes them for ordinary objects. They join the extension again once they are loaded. If the extension has another version here,
only tables, sequences and materialized views are taken, and other members are named. The tables of an extension that is left out whole are named.

**Other ways.** Refusing would not keep the data. `--binary-upgrade` defines members, but needs a superuser. A member's `xmin` does not tell that it was added, since `pg_upgrade` adds them all.
The first version narrowed only one query, and lost the table's grants; the comparison caught that.

**Cost.** Extensions' tables are locked too. Such a source takes a second dump and rehearsal. A masked copy has the table empty, and says so.

**Tests.** `what_was_added_to_an_extension_comes_along`.
