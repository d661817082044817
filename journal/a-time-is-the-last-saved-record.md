# A time is the last saved record

## The problem

A time meant [the last commit](what-a-time-means.md) that was saved by then. So a fork at a time lacked what a fork of the head had had at that time:
[an origin's advance](bugs/time-lacks-an-origins-advance.md), or a `nextval` that was rolled back. And garbage collection passes an idle branch's last commit,
so a URL had to name [a later LSN than a fork did](bugs/url-of-a-time-ends-early.md). Three more special cases kept the last commit of an idle branch usable.

The last commit was chosen when only commits bore times. Since [acceptors date all WAL](dates-from-acceptors.md), that reason is gone.

## Options

| Option | Verdict |
|---|---|
| Count more kinds of records as commits | Each kind is a new bug until someone meets it, and it leaves the URL's special case. |
| Go on to just before the next commit, as Postgres's recovery does | It shows a later `setval` or `DROP DATABASE`. Silt 0.1 did that. |
| **The end of the WAL that was surely saved** | Chosen. The search computed it already, and it is what a fork of the head would have had. |
| The same, but refuse if any record is in doubt | After a rescue every date lacks a lower bound, and only commits bear a time that supplies one. Nearly all times of a rescued branch would be refused. |

So a commit in doubt refuses the time, and any other record in doubt is left out. Nobody was told that such a record was saved.

## A time that a restore left behind without a commit

After a restore to T1, a later T2 may mean a record on the timeline that was left, with no commit between the two. It used to show T1.

| Option | Verdict |
|---|---|
| Go on showing T1 | The same wrong answer again: T2 had an origin's advance before the restore, and lacks it afterwards. |
| Tell housekeeping from records that matter | It needs the list of kinds that was rejected above. |
| **Refuse, and name the branch that has T2, and the LSN at which the histories part** | Chosen. It is what a commit between the two has always caused. |

`purging_a_restore_s_keeper_frees_what_only_it_read_and_leaves_the_shared_past` had asked for a time during a load that the restore left behind. It now expects that refusal, and asks for a time before the load.

A restore or a fork that an earlier release made at a time lies at the last commit. If any record followed that commit by then, that very time is now refused on the restored branch,
and the LSN in the refusal shows what it used to.

## What went

- The URL's own LSN, the stand-in for a dated commit that has left the window, and the stand-in for a token whose source is idle.
- The bisection for the first commit of a history that nobody can read any more. Its field is still written, since 0.3 requires it.
- The call to a page server in a lookup that has no doubt, so a fork or a restore at a time no longer waits for ingest. Not timed.

## A wrong guess

With three stamps of which one is unconfirmed, the median of all three looked like a safe upper bound, and would have spared some refusals. But the unconfirmed clock may be
slow by any amount. Then a commit that waited seconds for its second acceptor would be dated by its first. That was written and taken out again.
