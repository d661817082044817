# Four major versions of Postgres in one cluster

## The problem

Silt refused every Postgres but 15. A test suite has to run on the version that production runs, so for most users the first
import was also the last command. A new tenant also sorted text by code point, which changes the answer of an `ORDER BY`.

## Where the version lives

A trial with one version for the whole process showed that the formats are the small part: a table of numbers (`format.rs`),
shared freeze plans in 16, and one record for pruning and freezing in 17. No stored edit changes, so replay knows no version.

| Option | Verdict |
|---|---|
| Read it from the magic number of the WAL's pages | Ingest can resume in the middle of a page, and the tenant writes that number |
| Only in the stored `Control` item | Only shard zero has that, and placement comes before any read |
| Only in the tenant's row | Starts, exports and rescues are written against a `Store`, and have nothing else |
| In the row and the lineage, and in `Control` | Chosen. The row's is copied from the image's, also for an upload, so they cannot differ |

Replay is not generic over the version. Four copies would lengthen every build, to save a comparison in a few kinds of record.

An empty image is made for each version and locale when it is first asked for, and shared from then on. Making all at a
cluster's start would cost every `silt up` three more runs of `initdb`. The default is the version of the cluster's first
image, which is stored, so neither a new package nor a new Silt moves it.

Spares are stocked for each version. In one stock, a spare that does not match is thrown out, so tenants of two versions that
take turns would each start cold.

## What Postgres's suites do not notice

The tests are in `end_to_end/versions`.

- **`relkind` moved in 18.** With the old offset, no sequence was found in the catalog, and values were handed out twice. Every
  offset is now held against `pg_attribute`.
- **`Port.user_name` is at 336, 336, 328 and 392.** The library had described the struct for 15 alone.
- **18 reads inside a critical section**, and holds off interrupts in every call of its storage manager. The library took both to
  mean that a wait must not fail, so a stalled read outlived `statement_timeout`. Failing the call is not enough: Postgres then
  reports XX000, which no driver takes for a timeout. Jumping out of the section would leave the I/O handle submitted for good.
  So the call fails, and a context callback of the resulting error raises the pending interrupt in its place.
- **`AbortBufferIO` takes an argument in 16.** Only 15 needs the call.
- **From 16 on, tables grow by `posix_fallocate`**, which an import's filter refused with `EPERM`. It now says `EOPNOTSUPP`, and
  libc writes instead. The setting `file_extend_method` would do too, but older minor releases lack it.
- **From 17 on, a prepared transaction's file is named with its epoch.** An import would have passed over it in silence.
- **18 stores NOT NULL as constraints**, which an import took for tampering with the catalogs.
- **From 16 on, `CREATEROLE` is much weaker.** `app` gets the `ADMIN` option on what it could manage in 15.
- **17 has login triggers and `transaction_timeout`**, which the host's own sessions turn off, and clients that begin with TLS.

## What was left as it is

The four dangerous built-in roles stay marked as superusers on every version, though only 15 needs that to keep `app` from
granting them. The sanitizer finds a source's memberships in them by that mark, and one rule is easier to check than two.

A minor release that is newer than any tested is not refused, though 17.11 and 18.6 did change heap records. That would stop a
cluster at each security update. The host translates each record before it acknowledges it, so one that cannot be parsed
fails the write. One that parses and means something new would not be noticed: run `make conformance` on a new release.

## Wrong guesses

`app` first held the `ADMIN` options itself, with `INHERIT false`. The fuzzer then failed on every newer version within 150 steps:
a superuser's `GRANT pg_checkpoint TO app` finds that grant, keeps its options, and so gives nothing. A role in between holds them now.

Placement first took a host's empty list of versions for "none". A controller that has just restarted has heard no lists, and so
refused every wake until the next heartbeat. An empty list now means "not known yet".
