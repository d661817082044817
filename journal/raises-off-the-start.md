# One raise of the edition for a run, with the start beside it

**Problem.** A raise is five requests to S3 in a row, and a controller made one at a time. A change waited for the raise under way and then
for its own. A started fork needed one for its answer and one for its first writer, and a login that came before the host knew the compute
made a third. Only then did Postgres start. The table of round trips showed ten requests from a fork to its first answer.

**Raises overlap.** A raise covers what was committed before its own commit, not before its listing, so callers share it until then. Only the commit
is under a lock. The counts in the table do not change by this alone, since they are the least of several runs: it removes the queue. It needed one new check.
The next listing can now miss the controller's last copy, and a later attempt vouches for all earlier ones. So a raise also looks for its predecessor in
`raises/`. The cost is more requests when changes are frequent: at most one raise for each listing's time, where it was one for each raise's.

**The start goes beside it.** A started fork's members are in the transaction that makes it. Every catalog has both or neither, so an early election cannot
give it two quorums. Clients are held back by the controller, which tells no gateway the compute's id, so hosts need no new state. The timeline's row says whether
the announcement is made, since the first checkpoint is now saved before it and proves nothing. From a fork to its first answer, requests to S3 fall from 10 to 5 and catalog
rounds from 10 to 7. That costs one commit in the background. If a catalog that lacks an unconfirmed fork passes for current, acceptors keep that fork's one checkpoint,
as they keep any log that the catalog does not know.

| Weighed on paper, and left | Why |
|---|---|
| An early election for every first writer | an old catalog may have the timeline without members, and would give generation 1 to others |
| No first members for a started fork | the sweep spares an unknown timeline's objects only by them |
| The listing beside the put | a controller on an old catalog would put a copy that has the true one refused |
| A listing that is kept fresh in the background | it misses a restore that today's listing sees |
| The row in `unconfirmed/` as the gate | it goes with any raise, even if the first members were never put |

**Not done.** The fork's answer and its deletion still wait for one raise each. To end that, acceptors must witness the edition.

**Gain.** [With real round trips](first-steps-back-to-speed.md), a first connection fell from 226 to 64 ms, and a run's median excess from 1,241 to 1,040 ms. Its p99 did not move. The later figures are of one turn.
