# Distrusting a restored catalog

**Problem.** An old catalog was trusted, but for two lists: the callers that checked a timeline without members, and the deadlines that were lifted.
Outside tests found six cases that the lists lacked: see [the unwritten branch](bugs/restored-catalog-took-a-branch-for-unwritten.md),
[the deletions](bugs/old-catalog-deleted-later-data.md) and [the token](bugs/restored-catalog-revived-a-token.md).

**Choice.** The checks moved from the callers into what they call. A log without members asks for proof itself before it names an end.
A writer is recorded only from a `Verified` row. The parts that free space get their object storage from a gate, each time.

These options were weighed, and not built:

| Option | Why not |
|---|---|
| Serve nothing until the witnesses answer | acceptors need a controller to start, and branches with a majority must go on |
| Have the restore doubt every timeline | a copy that is put in place by hand runs no restore |
| Ask whether the present witnesses have vouched | each new appointment would stop forks for a moment; it is enough that some did since the controller started |
| Hold deletions in the queue of tasks | an operator's cleanup and a cancelled import do not pass through it, and a reclaim also stops computes |
| End the hold after some days | nothing but an operator knows that no newer catalog will come back |
| Hold expiries, in place of lifting them | the release would then delete branches whose time to live the lost catalog had lifted, and new forks would outlive theirs |

**Cost.** An operator has one more step, and space grows until then. Timelines made after the loss are exempt, so runs leave nothing behind.
They are told by a `created_at` later than any in the backup, so a wrong clock can only hold too much.
