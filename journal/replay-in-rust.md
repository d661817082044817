# Replay in Rust, not in a Postgres process

## The problem

A page server must turn an old page and some log records into a newer page. Only Postgres's C code
defines how. The log is written by a tenant, so that code cannot be trusted with it.

## Options

**A Postgres process that replays on request.** Neon does this, with one sandboxed process for each
tenant, and its documents call the alternative infeasible. It needs a patched Postgres, which we
have ruled out. It also costs a process for each awake tenant (Neon reports about 5 ms to start
one), and a round trip for each page: between two cores, our early prototypes measured 57 µs. We
did not build it.

**Rust, storing each page's share of the record.** The obvious port. A record is then first
understood when a page is read, long after it was acknowledged, or else is parsed by two pieces of
code that must agree. We did not build this either.

**Rust, translating each record into edits of single pages.** Chosen. There is one parser, and the
compute runs it before it acknowledges a record. Seventy-two types of record (counting those that
also initialise their page apart) come down to 49 edits, and none needs a second page. The price is
that a bug in translation is stored: once the log is trimmed, fixing the code does not fix old
deltas. That is why the oracle below is as strict as we could make it.

The decoder, the page layout and replay are about 4,700 lines, with no `unsafe`.

## Speed

`cargo bench -p silt-postgres --bench replay`: the log of `pgbench -i -s 4` and 160,000
transactions, which is 1.02 million records in 117 MB, and 885,000 deltas in 82 MB. One thread. Each
cell is the median of five passes. All three runs shared 32 cores with builds (load average 40 in
the first and 95 in the last; the second ran under `perf`), which is why they differ so much.

| Nanoseconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| checksum, per record | 43 | 46 | 61 |
| … and decode | 120 | 173 | 185 |
| … and translate (what a compute pays) | 252 | 415 | 407 |
| … and make the values (what ingest pays) | 264 | 466 | 462 |
| replay, per delta | 480 | 649 | 457 |
| stock recovery, CPU per record (one pass) | 1,210 | 1,120 | 950 |

Stock recovery also reads files and keeps transaction status, so the last row shows only that we
are in its class. At 20,000 records a second, checking costs a compute under 1% of a core. A read
that replays ten deltas spends about 5 µs on them, a tenth of the round trip that it avoids.

## How we know that it is right

Postgres is the judge, twice ([how](../docs/internals/replay.md#the-oracle)). Over its regression
and isolation suites and our own workloads:

- **After-images:** 4,877,585 blocks of all 72 types, in 19 GB of log, each replayed from our own
  previous result. None differed under Postgres's masks.
- **Stock recovery:** every page at 13 positions, up to 58,336 pages at one. None differed in any
  byte. We had expected to excuse free space, and did not need to.
- **Fuzzing:** 100 million damaged records, deltas and pages, with overflow checks on. No panic.

### What the oracle caught

No bug in replay: the first run had no mismatch. It did object twice, and was right both times.

- **`CREATE DATABASE` loses the visibility map in the log.** Postgres 15 logs each copied page as if
  it had the standard layout, so a map's bits count as free space and are left out. The server
  that ran the command has the bits; its standbys, its own recovery and Silt do not. This is the
  safe direction, and the next vacuum sets them. For those maps the oracle only requires that we
  have no bit that the server lacks.
- **One byte of `pg_subscription` differed from stock recovery.** Once recovery ended, the launcher
  for logical replication read the table and set a hint bit. The witness now runs without it.

### Whether it would have caught one

A clean first run proves little, so we removed the single-line statements of `page` and `redo` one
at a time and ran our own workloads. Of 310 such changes 19 went unnoticed, although every type of
record was being compared. Covering types is not covering their branches. The gaps included a
posting list that shrinks to one row, GIN segments after the last changed one, an update that leaves
an all-visible page (a later vacuum hid it), and a hash index's second bitmap page.

With workloads for those, 10 of 309 are left. Five are covered by unit tests (four of them for GIN
pages from before 9.4, which no Postgres 15 can make). Two are branches that no workload reached and
that, as we read its source, Postgres 15 never logs: a freed hash page with a successor, and an
SP-GiST split that clears its source page. Two repeat what is done anyway: zeroing a page before an
image, and a flag that the next record also sets. The last clears the flag of a combined command
id, and was noticed in only one of the two campaigns.

Both witnesses are needed. Stock recovery noticed 287 of the changes, and 12 more showed only in
after-images, because later records erased their traces. The masks, in turn, hide a wrong lock
mode, which a test in `tests/replay.rs` demonstrates.

## Not covered

Debian 12 has no pgvector. It writes only generic records and images, which `bloom` exercises.
