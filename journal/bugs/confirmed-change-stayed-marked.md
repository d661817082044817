# A confirmed change stayed marked as unconfirmed for half a second

`a_cluster_that_restarts_without_most_witnesses_is_read_and_rescued` passed on a busy machine and failed on an idle one: a new
tenant's read-only URL was refused, because "a change to this cannot be confirmed yet".

A change is marked in the catalog until a raise has covered it. Under a lease, the marks were cleared by a timer, every 500 ms. On the idle machine
the test killed the controller and two witnesses sooner than that after the tenant's creation. The next controller found the mark, and had nobody to ask.

Now each witnessed raise wakes the task that clears marks. That costs one more raise for a change, in the background, and was not timed.
A window of a few round trips remains, in which those three failures leave a branch readable only with `--unconfirmed`.

| Rejected, by reasoning | Why |
|---|---|
| Clear the mark before answering | one more commit on every fork's path |
| Read the marks before the raise, as a raise without a lease does | one more round trip on that path, and the window remains |

**No fix closes the window.** Clearing the mark before the answer would only move it: the three can also fail between the commit and the witnesses' reply.
Nobody who is left then knows whether an old catalog could undo the change unnoticed, and the state before it is gone. So the read waits, unless the caller takes that risk.
`a_branch_that_was_changed_just_before_they_did_can_be_read` is expected to fail.
