# A branch with over 21,000 databases did not start

**Seen.** By reading, while the [memory of a start](start-loads-without-limit.md) was bounded. Nothing refused the
`CREATE DATABASE` that passed the limit, and the next start failed. With room for 65,000, the start then stalled its host, which was
taken for down.

**Cause.** Each database is three files in the sandbox, which had 65,536. A start loaded no more directories than that either, and
wrote them on a thread that the host needs for its answers.

**Fix.** Three limits, in order. The library fails the `mkdir` of directory 25,001, which is an SQL error. The intake refuses WAL
that makes more than 65,536, whatever Postgres does. A start loads 131,072, for what earlier releases let through: that many
empty databases are a terabyte. A sandbox has files for them all, and they are written on a thread of their own.

**Tests.** `a_database_too_many_is_refused_until_another_is_dropped`,
`a_sandbox_has_room_for_the_files_of_more_databases_than_can_be_created`, `a_branch_starts_with_as_many_databases_as_it_could_create`.
No test shows the thread, as that would assert a speed.

**More than a start loads.** An import of 200,000 directories said "Imported", and its branch did not start. An import now refuses that,
and more prepared state than a branch may have. For what is stored already, any bound leaves some branch out, and without one forged
WAL takes a host's memory. So the bound is the host's `--loaded-databases-max`, which the error names, and the sandbox's directory grows with it.
At 250,000 that branch started in 14 s on a busy machine, and the host's memory peaked at 400 MiB. Controllers have the same setting for exports.
Tests: `a_higher_bound_loads_and_exports_more_databases`, `a_source_with_more_databases_than_a_start_loads_is_refused`,
`a_source_with_more_prepared_state_than_a_branch_may_have_is_refused`. None starts a Postgres with so many: that import takes five minutes.
By hand, `silt tenant export` refused a branch to which an earlier build had imported 132,000 more directories. With the bound at 140,000 it wrote them all in 27 s, and stock Postgres read a table there.

**Still open** is that such a branch needs an operator. `a_branch_starts_with_any_number_of_databases_from_an_earlier_release` is expected to fail.

**Cost.** Code that has broken into Postgres can make eight times as many files: 512 MiB of kernel memory, which a memory
control group counts. Making a database lists the others.
