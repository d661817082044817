# A reboot beside a lost disk stops commits until an operator vouches

**Open.**

**Seen.** In the second check of the promises, seed 203 on `44a2cd9`. One acceptor lost power, and another found its index damaged
before the first was back. 29 timelines then took no commits, though two of their disks were intact and every node showed as up.
Clients saw only timeouts. `make promises` did not deal this pair of faults then.

**Cause.** It is the price of [counting no disk that may be old](old-disk-voted.md). The rebooted acceptor must hear every
other member, and the lost disk never answers. Nobody can tell that from an old copy beside a lost disk, which would lose commits.

**Why there is no fix.** Take two runs. In both, A's machine restarts with its disk in the same state, B's disk is lost, and C lags.
In the first, that is A's own disk. In the second it is an old copy: A and B went on to acknowledge a commit, and its writer died before
anyone else heard of it. Every node that is left, the catalog and object storage are the same in both. So whatever carries on in the first
carries on in the second, and drops that commit without a word. Only a witness that hears of each commit before it is acknowledged could
tell them apart, and that is a fourth acceptor.

**A failed attempt: a live writer as the witness.** It was built in the simulation, as strictly as it can be: A does without B if it holds
all that a live writer has saved, and neither it nor C knows of a later term. That loses commits. While the writer and C are cut off, A and B
elect a successor and acknowledge its commit. A goes back to before its vote, and B is lost. The first writer, A and C are now just as if there
had been no successor, and overwrite that commit. A writer knows what A told *it*, and nothing of A's promises to others.
`a_live_writer_as_the_witness_of_a_disk_is_caught` replays the first random seed that loses one, and `a_live_writer_cannot_vouch_for_a_disk_that_has_forgotten_its_successor`
tells that story. Nor would it help an idle branch, which has no writer.

A clean stop that the catalog recorded says nothing after a power cut, which is how both checks failed. It was not built.

**What was fixed.** Nothing said what was wrong. A suspect acceptor now reports the members for want of which it has not counted. `silt status`,
`silt rescue` and the `waiting` field of `GET /v1/nodes` name them, and the command to run. So does the refusal of a login to a branch
in the middle of a change, which used to outlast the gateway's patience. Such timelines are not listed as stranded: a rescue is not what they need.

**Tests.** `a_reboot_beside_a_lost_disk_is_explained_wherever_one_looks`; and `a_reboot_beside_a_lost_disk_needs_no_operator`, which is
expected to fail.
