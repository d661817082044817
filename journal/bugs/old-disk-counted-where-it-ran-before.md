# An old disk counted at once where its acceptor had run before

**Found by** a model's outside test of the log.

**Seen.** An acceptor moved to another directory. A snapshot of its disk from there later started in the first directory, with the controller down since the
snapshot and each peer down in turn. It voted at once, and the branch opened without 20 acknowledged rows. With no old disk at all, a volume that moved back
in order beside a dead peer stopped commits, and asked for `silt node vouch`.

**Cause.** The boot witness of a place stays in memory while the acceptor runs elsewhere. A start believed any witness that was not ahead of the disk, and took
its stale doubts and ticket too.

**Fix.** A witness speaks only for its own place. A run elsewhere leaves one of three traces, and `consensus/src/recovery/restart.rs` looks for each:

- A witness that has not seen the journal's last jump is ignored.
- A process that carries on from a witness counts for a timeline once it has exchanged marks with one other member.
- If the catalog refuses its ticket, and some of the ticket's witnesses are unasked, it is suspect.

**Tried.** The first rule alone mends the case that was seen. But a copy from the very moment of the move matches the old witness exactly, and the simulation
loses commits without the second rule or the third. Taken plainly, the rules would also make a process suspect that dies just after a jump, or just after it has spent
its ticket. So the witness learns of each jump before the journal does, and keeps the name under which tickets are spent.

**Cost.** A restarted acceptor counts a few round trips and one flush of a peer later, and not while it reaches no other member. One that stopped in order before
an old catalog was accepted may have to hear all members. Commits wait for nothing more.

**Tests.** `log::places`; `store::tests::places`; and `old_disks_that_start_where_their_servers_ran_before_lose_nothing` in the simulation, with a planted bug for each rule.
Each restart now leaves marks, so tests that needed one which no peer knew of get their unexposed copy in another way.
