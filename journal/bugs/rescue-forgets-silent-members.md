# A rescue never fenced the members that it could not reach

**Seen.** By reading. Acceptors that were named in `--switched-off` came back with the old timeline open, and could have
been a quorum for a writer on a host that was also named falsely.

**Cause.** A rescue [fenced](rescue-fences-nobody.md) only those that answered at the time.

**Fix.** The write-off queues a task that fences each member that answers, until those that are silent and still in the cluster are no quorum.

**Test.** `members_that_a_rescue_could_not_reach_are_fenced_when_they_return`.

**Cost.** A poll each minute for every such timeline, until its acceptors return or are removed. So the fence can be a minute late.
What only they have gets [a branch of its own](false-word-of-an-operator.md#keeping-the-commits-apart).
