# Forged WAL made a start load without limit

**Seen.** While measuring what code that has broken into Postgres can make its host hold, which was put at 400 MiB.

| The WAL | Peak before | Peak now |
|---|---|---|
| 900 MiB of prepared state under old ids, over four restarts, then a list of running transactions that uncovers it | a page server: 2,150 MiB | 435 MiB |
| as many prepared transactions as fit in 256 MiB | the host: 1,387 MiB, and it was taken for down | 607 MiB |
| 400,000 databases | the host: 737 MiB | 112 MiB; 168 MiB with 65,000 |
| 252 MiB prepared, a restart, as much again, an unfinished record, unread replies | the host: 1,074 MiB | 813 MiB |

An idle host has 49 MiB. Listings, unread replies and cancel keys added 33 MiB.

**Cause.** Only the prepared transactions that a start finds count towards their limit, and it took Postgres's word for
which may be running. Nothing limited their number, or that of databases. The host kept the state that it had started from.

**Fix.** The intake refuses a list of running transactions that lacks a prepared one. Ingest erases the stored list when a
transaction is prepared that it does not cover. Both numbers are limited, and the host drops the state after the start.

**Tests.** `a_log_that_says_that_a_prepared_transaction_has_ended_is_refused`,
`a_transaction_that_is_prepared_after_it_was_said_to_have_ended_is_found`, `a_listed_id_is_a_candidate_however_old_it_is`,
`small_transactions_are_limited_by_their_number`, `a_start_does_not_load_endless_directories`. No test shows that the
state is dropped.

**Cost.** A branch with more than 65,536 databases and tablespaces could neither start nor be exported, until
[those limits were put in order](too-many-databases.md).

**Measured.** The most that a shell made its host hold was 765 MiB, with 252 MiB of prepared transactions, the WAL that carries them, an unfinished record of 46 MiB and unread replies.

**What stays open.** No fix was built for these.

- The host's memory for a compute is bounded, but outside `--compute-memory`. A control group charges the process that allocates, and the host serves all computes from one.
  Lower bounds would refuse prepared transactions and records that Postgres makes. It needs an account for each compute, which is a new feature.
- A shell can write any well-formed WAL, since it is the branch's Postgres. Storage cannot tell its change of `pg_authid` from an operator's `ALTER ROLE`.
