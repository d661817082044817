# Two catalogs behind one interface

## The problem

Names, generations, horizons and leases must be changed atomically and never be lost, and
controllers keep nothing themselves. A laptop should need no other service, and a large cluster must
outlive any one machine.

## Options

These were weighed on paper. Only the last was built.

| Catalog | Against it |
|---|---|
| Our own consensus, as for the log | a second protocol to prove, for data that is small and whose speed does not matter much |
| etcd everywhere | `silt up` would depend on one more server |
| An embedded database everywhere | one controller, on one disk |
| **Either, behind one small interface** | every use must fit what both can do |

## What fitting both means

The interface is get, range, and a commit that checks single keys. It has no watch, lease or
comparison of ranges, although etcd offers them. Both backends keep etcd's default of 128 keys to a
transaction, so what works on a laptop works on a cluster, and one suite of tests runs on both.
[Ordering in the catalog](ordering-in-the-catalog.md) shows that this is enough.

[A commit to the embedded one](catalog-commit.md) and [the load on etcd](../docs/capacity.md) were
measured afterwards.
