# A lost zone took the catalog's witnesses with it

**How we knew.** With one of three zones cut off, a fork's median rose from 53 to 257 ms, and stayed there. The controller's counters showed five waits for S3 in each fork and drop.

**The cause.** The zone's controller held a lease, so the witnesses were dismissed. New ones needed three well acceptors, and the cluster had two left.
One that is down may now be appointed, as it may be a member of a new timeline. That is the state in which any appointment is after one failure, so no rule changes.

**A second fault**, found by reading the log of the same test with six acceptors. There the new witnesses were in two zones, and nothing moved them when the third came back.
Losing the crowded zone next, with its controller, would have stopped every fork. They now give way to well acceptors in more zones.

**The cost.** For the second or so that this takes, changes wait for S3.
