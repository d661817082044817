# Polls confirm the term

## The problem

A read's [quorum round](one-round-for-each-request.md) was an empty append. It wrote nothing, but went through the acceptor's committer, and so waited for
whatever sync was under way, and then for that of its own batch. The roofline is one round trip and no disk.

## The options

| Option | Verdict |
|---|---|
| Answer an empty append at once, on the writer's connection | Not built. Eight writers share a lane, and a lane syncs small commits itself, so a neighbour's sync would still hold it up. An early answer would also look like the refusal of appends that are still queued |
| Ask through the connections that carry calls | Not built. Each call is a task of its own on the acceptor's busy runtime |
| Send polls on a second connection, with lanes of its own | Chosen. Acceptors already answered polls without the committer |

What is durable is enough: a successor is elected only by votes that have been synced, and a poll sees those. The writer keeps these statuses apart from the
others. Otherwise a poll's answer, which is later by its number and older in what it shows, would hide an acknowledgement.

The connections open at the first read, which goes the old way meanwhile, so no start waits for them. A disposable fork never opens them.

## What it gains and costs

A read waits for no sync, where it could wait for two. That has not been timed. It costs three more connections for each awake branch. While an asynchronous commit is unsaved, rounds must tell
the acceptors of it, and go through the committer as before.

The simulation polls after every append in all five kinds of storm, and catches a writer that takes any answer for a confirmation.
