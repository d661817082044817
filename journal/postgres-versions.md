# Several major versions of Postgres

**Problem.** Tests must run on the version that production runs, and Silt knew only 15. Two changes in later
versions would have been misread without any error, and one of those came in a minor release (17.11) under the
same WAL magic.

## How the formats are told apart

| Option | Why not |
|---|---|
| Bindings generated from each version's headers, and a macro that expands each routine for each version | Needs four sets of headers to build, and makes four copies of code of which nine tenths are the same |
| A trait with one implementation for each version | Most differences are a size or a flag. Each would be a method, written four times |
| `if version >= 17` where it is needed | Adding a version means finding every comparison |
| **One table for each version, written as changes to the one before** | Chosen. 16, 17 and 18 each change fewer than ten fields |

Only pruning and freezing differ enough to need code of their own: `wal/prune.rs` reads three layouts into one
value. Deltas stayed as they were, but for one new edit (clearing a visibility-map page that the record names). So
layers, compaction and the page cache know no version, and a lineage could one day change its version midway.

## Where the version is kept

Reading it from each WAL page's magic would need no plumbing, but ingest resumes in the middle of a page, and
shards other than zero store no control data. So it travels in the `Lineage`. It is also stored with the data,
which is what a compute and an export go by, and a compute checks one against the other.

## What comparing the sources found, and the notes had not

`pg_class` gained `relallfrozen` in 18, before `relkind`. Silt reads that column to find a copied sequence's
increment. With the old offset it would have found no sequence, and handed out used values again after
`CREATE DATABASE`, with no error. No WAL format shows this, so the checklist for a new version now names the catalogs.

## What the fuzzer found

After a restart on 16 or later, an unlogged `bloom` index failed with "read only 0 of 8192 bytes", in three of the
first ten rounds. Postgres 16 builds that index's init fork through generic WAL, which skips unlogged relations, so
the page is in no record. The oracles could not see it, since stock recovery has the same gap.

A note in the limits was the cheap answer, but `REINDEX` would have helped only until the next start. Ingest cannot
tell such a fork from an unlogged table's, which is rightly empty. So a listing that meets an empty init fork reads
`pg_am`, and `pg_class` only if `bloom` is installed, and points the file at one metapage that the image holds.

## Refusing the unknown

Replay used to ignore a block that it had no use for, and flags that it did not test. That is how 17.11's records
would have passed. Now each block must get a delta, or be passed over by name, as a hash bucket's lock is. The
risk is the opposite failure: ending a compute for a rare record that is fine. The regression and isolation
scripts and the fuzzer run against that on every version.

## Data checksums

A compute with checksums on would log a full-page record for hint bits, and the host would have to checksum every
page that it replays or hints. Storage has checksums of its own, so computes run without. Only whether the source
had them is stored, and an export computes them afresh.

## `app` from 16 on

`createrole_self_grant` would let `app` act as each role that it creates, which it cannot on 15 without a
`GRANT`. It would also apply those roles' row-level policies to `app`, which tests would notice. So `app` only gets
`ADMIN OPTION`, without `INHERIT` or `SET`.

The first attempt granted that to `app` directly. The fuzzer failed within seconds: its set-up has the superuser
`GRANT pg_checkpoint TO app`, and Postgres keeps one grant for each grantor, so that found ours, kept its
`INHERIT FALSE`, and did nothing. The options now belong to a role in between, `app_role_admin`.
