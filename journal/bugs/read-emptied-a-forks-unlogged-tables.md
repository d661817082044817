# One read of a branch emptied the unlogged tables of its next fork

**Found by** a model's audit of the known issues.

**Seen.** A fork of a sleeping branch had its 1,000 unlogged rows. After one `SELECT 1` on that branch, the next fork had none, and its answer did not say so.

**Cause.** Saved unlogged pages counted only while the stop's marker was the last record, and a start writes a checkpoint.

**Fix.** [The first change to any unlogged relation is logged](../unlogged-rows-in-forks.md), and only that record or a crash voids the saved rows. A fork first stops
a parent that has changed one and has no session. Otherwise its answer names the empty tables.

**Cost.** See that entry. It needs cluster version 7.

**Tests.** `compute/unlogged_forks`. The fuzzer compares a fork that has the rows with what its reference had at that moment, and requires them
if no statement can have changed one. The check of the promises forks its napping branch before and after a stop.
