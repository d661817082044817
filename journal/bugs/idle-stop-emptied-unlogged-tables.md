# An idle stop emptied unlogged tables and skipped sequence values

**Seen.** A table of 100 unlogged rows was empty after its branch had slept, and its `serial` column gave out 1 again. In an ordinary table,
id 1 was followed by 34, also in a fork of the sleeping branch. No fault was involved: five idle minutes were enough.

**Cause.** Storage knew only the WAL, so every start was a crash recovery. Postgres keeps both things in its files at a shutdown, and logs neither.
The fuzzer agreed with Silt because it crashed its reference at every stop.

**Fix.** The host saves those pages at [a clean stop](../clean-stops.md). The fuzzer now shuts its reference down, and lets no sequence skip then.

**Tests.** `compute/clean_stops`, the fuzzer's `stop` and `stop-and-fork`, and the naps of `make promises`.
