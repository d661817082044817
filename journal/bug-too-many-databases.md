# A branch with over 21,000 databases does not start

**Open.**

**Seen.** By reading, while the [memory of a start](bug-start-loads-without-limit.md) was bounded. Nothing refuses the
`CREATE DATABASE` that passes the limit, and the next start fails. A fork of an earlier position still opens.

**Cause.** Each database is three files in the sandbox, which has 65,536. A start loads no more directories than that either.

**Fix.** None was tried. The host could refuse the record that passes the limit, as it does for prepared transactions.

**Test.** `a_branch_starts_with_as_many_databases_as_it_could_create`, which is expected to fail. It shows the second limit.
