# The check of the promises said "all kept" while Postgres was crashing

**Seen.** Two long runs passed although Postgres had died of SIGSEGV and SIGILL, by [a damaged library](library-on-disk.md).
Three more things went unjudged: a node that ended by itself, a head that was refused as "not kept", and a trespass
that merely timed out, which counted as refused.

**Cause.** Clients retry, and an error promises nothing. The check searched the logs only for Rust's panics, and the
nemesis started a dead node again without a record.

**Fix.** The nemesis records each exit and each discarded compute in `endings.jsonl`. No fault excuses a signal or a
PANIC. A node may exit only with an error on its own damaged or full disk, and a compute be discarded only near a fault.
A head is always kept. A trespass counts only with an answer, and an old session's commit must never show in an audit.

**Tests.** `make planted-bugs` crashes Postgres and a page server unrecorded, and needs both verdicts.
`an_ending_needs_a_fault_that_explains_it`, `the_head_is_always_kept` and
`an_old_sessions_commit_must_not_show_whatever_it_was_told` plant the rest in records.

**Cost.** None. Any fault nearby still excuses a compute that is discarded without a crash.
