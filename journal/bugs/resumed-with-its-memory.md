# A machine that was resumed with its memory lost commits

**Seen.** An acceptor went back, together with its boot witness, to before a commit. Beside a laggard, and with the third away, it
gave a head without that commit.

**Cause.** Only a start made a disk [suspect](old-disk-voted.md), and a resumed machine makes none.

**Fix.** Its uptime gives it away. If that went back, [peers expect more](../../docs/internals/log.md#resumed-machines), and clients
compare the two before anyone has been greeted. If it leapt on, [a thread oversleeps](../../docs/internals/acceptor.md#old-copies-of-the-disk)
for no reason that the kernel knows. Either begins a suspect epoch. So does the hypervisor's word: the generation counter in `/dev/vmclock0`,
its disruption marker if it has no counter, or else the line that Linux logs for a new VM generation id. Those were tested with files laid
out as Linux's sources say, and not with a real restore.

A status also left out the epoch of a newcomer that only the client's membership had. It now covers both memberships.

**Tests.** `a_machine_that_goes_back_together_with_its_memory_loses_no_commit`, whose machine now takes its uptime back with it;
`a_machine_whose_uptime_leaps_must_hear_its_peers`; `a_restore_that_the_hypervisor_tells_of_is_noticed_at_once` and the two after it;
`transcripts/resumed.rs`; the simulation's
`machines_that_go_back_with_their_memory_lose_nothing`, which finds both halves when they are planted.
`a_process_that_was_only_stopped_counts_without_the_third` shows the other side.

**Cost.** A machine that is paused as a whole for over a second is suspect, so beside a dead acceptor its timelines wait for that one or for
`silt node vouch`. No fix can spare it: it and the laggard are in the same state as after a snapshot and a restore that took as long. A reply
that travels 2 s longer than another does not count beside it, so a link that is steadily so much slower is [as good as down](slow-replies-pass-for-resumed.md).
With a vmclock that has no counter, a live migration is suspect. Statuses and greetings are longer, and a thread wakes ten times a second.

**Left.** The two that answer can only act on what differs from a run in which nothing was lost, and in which they must go on.

| Unnoticed | It looks like |
|---|---|
| The machine went back by under 2 s, or by under 5 s if its uptime is moved on | a slow reply, or a hypervisor's hiccup |
| It went back by less than a thousandth of the time since the laggard last heard of it | clocks that drift |
| The laggard's reply was held up, or its machine paused unseen, for just as long as was lost | two timely replies |
| Between its own boot and the restore, the laggard heard nothing of it, even through others | a first meeting |
| Its uptime is moved on, and in that very nap the watch waited for a page or a processor | a machine that swaps or is busy |
| Its uptime is moved on, and its process was stopped or not running in the snapshot | a process that was stopped all that time |

In each row [a witness of the disk](resumed-asked-no-witness.md) may still expose it.

**A failed attempt.** The last two rows go if every start of the process, and every stop of over 5 s, makes it suspect.
`SILT_PLANTED_BUG=every-stop-is-suspect` does that. Beside a dead acceptor, a pause of 6 s then stopped the branch for good
(`a_process_that_was_only_stopped_counts_without_the_third` gave up after two minutes), and so did a mere restart of the process, before the test
of the last row had even reached its restore. A stop would cost an operator's word instead of time, and the other four rows would stay.

**So the last two rows were given up for availability. That is a trade, and not an impossibility.** The attempt closes them, and was not kept
because it broke another promise: that killing, pausing or restarting a node costs only time, and service returns.

**Why no fix keeps both promises.** Take acceptors A, B and C, and two histories that are the same until a moment at which the writer, A and B
are cut off from everything else. Both then go on for the same time, however short.

1. The writer's machine and B die. A's process does nothing.
2. A's machine is snapshotted. A and B flush a commit, which must be acknowledged: commits wait neither for a third acceptor nor for
   the catalog. The writer's machine and B die, and A is resumed from the snapshot.

Then the network heals. One acceptor is lost in the first, so A and C must serve the branch with no operator. To do so in the second loses the commit.
Nobody outside has had a message that differs, and a restore leaves nothing in A of what came after the snapshot. So only what the hypervisor
puts into A can differ. Without its word that is the clocks, and each open case has a first history with the same readings:

| The second history | The first, in which A must count |
|---|---|
| A goes back by less than any given limit | A's replies are that much slower, or its clock drifts by that much |
| C knows nothing of A's uptime | A's machine booted that much later, and its date is off by as much, as a date may be |
| The uptime is moved on, and the process was stopped, absent or held up | So it is here, on a machine with nothing else to do |

The kernel's other counters are in the snapshot too. They stand still on a machine that sleeps without a tick, whose idle time is worked out from the same clock.
More witnesses, or asking them more often, can make the second history rarer, but none is in touch during it. To wait for one before a
commit is acknowledged is to need three of three. A node that knew A's uptime before could tell the second row apart, but it may be
out of reach too, and a running compute must go on with A and C alone. So what is left is to refuse the first history, which was the attempt above.

Only the hypervisor knows more, and nothing is left where the
acceptor can read `/dev/vmclock0`. The kernel's log comes a moment after the restore, and a process that starts much later may find it overwritten.
`a_machine_that_goes_back_and_leaves_no_trace_in_its_clock_loses_no_commit` shows the last row, and is expected to fail.

## What is left to try

**No fix is left that ends this loss and keeps the other promises.** That rests on the two histories above, which are an argument and not a test. The rest is a trade or a narrowing:

| Change | Tried | What it would do |
|---|---|---|
| Suspect every start and long stop | Yes, and not kept | Closes two of the six rows. Beside a dead acceptor, a pause or restart stops the branch until an operator vouches |
| Acknowledge a commit only once the third acceptor or the catalog has heard of it, and ask before every election | No | Should end the loss, but commits stop while one acceptor and the catalog are away |
| Refuse to run where the hypervisor does not report restores | No | Avoids the loss by refusing every virtual machine without a readable `/dev/vmclock0` |
| [Better witnesses](late-witness-is-outrun.md), such as stored draws | In part | Makes the loss rarer. There is work left here, and none of it helps while every witness is away |
