# Tagged rows and the cluster version

## The problem

Rows were postcard, which stores neither names nor counts of fields. A field could go only at the very end of a row, through a
helper that turned *any* decoding error into a default. Three things showed what that costs:

- `TenantFacts` is the first field of two rows, so it could never grow.
- `Pin` gained a field, but a pin also lies in the middle of a compute's lease, a slot and a transfer. Those rows of
  earlier releases [could no longer be read](bugs/pins-inside-old-rows.md).
- A test made rows "of 0.1" by cutting nine bytes off. It cut a timestamp in half, and passed since the error became `None`.

And an older program served a newer catalog without a word, dropping the fields that it did not know.

## The encoding

| Option | Verdict |
|---|---|
| CBOR through serde (`ciborium`) | Chosen. The row types stay as they are, and control calls use the same library. |
| Protocol Buffers | Smaller, but needs a second set of types, and has no 128-bit integers. Not built. |
| Postcard with a version and an old type for each change | The smallest, but each new field costs a migration. Not built. |

Names cost room. On a real catalog a branch's row went from 167 to 378 bytes, a timeline's from 149 to 308, and a pin's from 42 to 69.
So 100,000 branches take about 76 MB of values, up from 36 MB. Short names or leaving out `None` would save little, and were not worth it.
Migrating those 300,000 rows took 12 s in the embedded catalog and 66 s on one member of etcd, in a test build on an overloaded machine.

Names are now a stored format, so the private words among them were replaced first (`position`, `author`, `heir`, `doubts`).
`rows/stored.txt` pins them. Unknown fields are skipped, since an older node must read a newer one's rows during a rolling
upgrade. Nothing depends on a row having one encoding: a commit compares the bytes that were read.

## The migration

The frozen types are read as postcard and written as CBOR, and never become live types. So a later change to a row needs
no change there. A missing last field is supplied as zeros, up to a fixed count for each table, and every stored byte must be used.

- **All at once, or when a row is next read?** The second needs no pause, but keeps the old decoders on every read for good.
- **A row that cannot be read** stops the migration before its first write. Skipping it would have made a mistake in the frozen
  types final.
- **Progress is not recorded.** A row's first byte says whether it is done, and passes repeat until one finds nothing.
- **It comes after the check of the cluster's id, and before the rollback guard.** The guard writes rows, so it cannot go first.
  Migrating an old copy does no harm, since its edition stays. Migrating another cluster's catalog would.
- **Steps are recorded by name**, and not by version alone. A step can then be added to a version that is not released yet.

## The restores of 0.1

They were inferred at each lookup of a time, by a scan of the tenant's branches. Exact eras would need the times of commits, and so
page servers, and lookups would have to wait for the migration. Instead the catalog alone gives an era for each reset and for
each fork whose parent is still on its timeline, and a `Gap`, bounded by LSNs, for the rest. A lookup reads only the timeline's own
row of eras. Restores and forks made after the upgrade get no gap, where the scan refused times around those too.

A gap lasts until the upgrade, which is dated by the first record of the clock. A slow clock could make that too early, so it is also
no earlier than any trace that 0.1 left. That failed two tests, which had kept the clock's record from *before* the restores that they
ascribed to 0.1, and so expected answers that no real upgrade gave. They now expect the refusal, and check the LSN that it offers.
