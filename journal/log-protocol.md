# The shape of the log protocol

The rules for terms, votes, histories and commits are Neon's. These are the choices around them. Each
was made on paper, and no alternative was built unless it says so.

## Every reply carries the whole status

The usual shape is a session: greet, vote, elect, stream. Then each reconnect, reordering and
membership change is a special case. Here each request carries the membership and each reply the
acceptor's whole state, so one function decides what an acceptor needs next, and the simulator can
lose, repeat and reorder anything.

That is only cheap if the term history is short, and it grows by one with each start of a compute. So
a winner forgets the terms that are wholly committed. This has one trap: an acceptor that shares no
term with the new history drops log that it once acknowledged, and a slow head could then miss that
commit. The ceiling allows for it (`head_across_forgotten_terms`).

The first transcripts showed histories like `[1@100 2@104 3@104 4@104 5@104 6@104]`. That was two
faults: a hand-over held elections while it waited for a straggler, and terms that wrote nothing were
kept. Both were fixed.

## Acceptors do not catch up; clients repair them

A laggard that pulls must know that it lags, and one that was down when a timeline was created does
not know that the timeline exists. Elections, heads and membership changes need copying too. So
there is one repair, which any client can run, and acceptors run it as clients for the log that they
hold.

The cost is that log passes through whoever repairs. When that is a writer, a laggard's tail crosses
the compute host's network twice. It is bounded by what acceptors have not trimmed.

A wrong guess: that the writer's heartbeat would notice soon enough that a repair had finished. In
`move_under_writer` a commit waited 238 ms for it. A stranded acceptor is now asked every 10 ms, and
the same commit takes 16 ms (simulated).

## A writer keeps its term through a membership change

Neon's writer starts over when the membership changes. Ours is a running Postgres that we do not want
to throw away, and the first plan was to re-elect it. That turned out to be needless. A hand-over
ends only when a joint quorum follows one term, promise included, so the successors refuse every term
that the old members could have elected. The writer only has to forget earlier acknowledgements
(`stale_acknowledgement` is what happens otherwise).

This also replaces the separate step that raises the successors' terms. If a stray promise keeps a
quorum from following one term, a live writer outbids it, and otherwise the hand-over holds an
election.

## A higher promise does not depose

A candidate that gets one vote and dies would otherwise cost a healthy writer either its life or one
acceptor. The writer outbids such a promise, but only after 500 ms: at once, it would race every real
successor between that one's votes and its adoption.

## An old disk is a new member

Letting a rolled-back disk catch up under its old name means knowing, for each timeline, what it may
have promised. Giving it a new incarnation reuses the membership change, which is already checked.
Journal sequences resume from the wall clock, so that new records cannot pass an old mark and hide
the rollback from a witness that turns up late.

## Bugs of other systems

Bugs that other systems of this design have had:

| Bug | Transcript |
|---|---|
| A move ranked members by promise, not by log | `move_ranks_by_log_term` |
| Log was flushed after a vote | `vote_waits_for_flush` |
| A flush position lay inside a record | `whole_runs` |
| An interrupted cut left stale bytes | `divergent_tail` |
| Pipelined commits waited for a late flush | `pipelined_commits` |

The sixth, trusting files that were never synced, belongs to the journal and is tested there.
