# Repairing the unlogged indexes that 0.2 saved

## The problem

0.2 could [damage an unlogged index](bugs/eviction-damaged-unlogged-indexes.md), and its next stop saved the damage. Forks, restores and exports bring
such a stop back. During a rolling upgrade, a host of 0.2 can also take a repaired branch and damage it again.

## Which stops are in doubt

Only the last option was built.

| Option | Verdict |
|---|---|
| A label in the catalogs, as for BRIN | a host of 0.2 would carry it on |
| A new record, behind the cluster version | until the upgrade is finished, every start would rebuild |
| The marker's LSN under a key that 0.2 already stores | one more read for every start, or a round trip for each with unlogged data |
| A marker that is eight bytes longer | 0.2 ignores the bytes and never writes them. Every start already reads the last record's length, so it costs nothing |

A compute writes the longer marker only if it began with no doubt, or its repair has ended. So a stop in the middle of one repeats it.

## What is done

The host finds the indexes in the stored `pg_class`, and opens no session if there is none.

- **A B-tree is checked.** The fault hit only words below `pd_lower` that are no line pointers. In a B-tree those are the metapage's, and a deleted page's xid.
  That xid only holds back the page's reuse while scans of the same compute are under way. So it is enough that both roots begin their levels, which takes three reads.
  Rebuilding them too would have held up nearly every branch with unlogged tables, and a primary key or a TOAST index cannot be left invalid.
- **Any other kind is rebuilt**, before the first client. If that fails, or it [calls the tenant's functions](bugs/repair-built-a-wrong-index.md), it is marked invalid. It stays ready, so a constraint that rests on it is not switched off,
  but [fails each write](bugs/constraint-used-a-damaged-index.md) if the index may miss rows.
- **A read-only URL** is a standby, which refuses unlogged tables anyway.
- **An export** has no Postgres to rebuild with. Refusing it, as for BRIN, would have failed the routine export of every such sleeping branch. It clears `indisvalid` in the pages that it sends.

## Cost

A branch whose unlogged data 0.2 saved reads each database's `pg_class` at one start, and waits for its rebuilds. So does each fork of that stop. Some later starts [look for its labels](bugs/killed-repair-left-databases-open.md).

The tests are in `upgrades/unlogged_indexes.rs`.
