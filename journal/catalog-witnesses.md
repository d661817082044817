# Acceptors witness the catalog's edition

**Problem.** A fork, its first connection and its deletion each waited for five to seven requests to S3 in a row: 150 ms for a fork and 165 for a deletion, at 21 ms to S3.
With S3 down, no new branch took a connection. The proof against an old catalog must lie outside it, so the least that it can cost is one round to a majority and a flush.

**Design.** [The internals](../docs/internals/witnesses.md) have the rules. The table of round trips now shows no request to S3 for any of these steps. Each has one more round to acceptors.

| Weighed on paper, and left | Why |
|---|---|
| A majority *or else* S3, raise by raise | the two share no member, so a restored catalog is confirmed by whichever missed the last change |
| The witnesses' names in S3, changed by a conditional put | an edition that covers the row proves as much, with no second format |
| A message that seals a witness | a raise of a catalog that says "ending" already refuses every other |
| The mark in the acceptor's journal | it would share the check for old disks, but changes the disk's format, and a full journal could confirm no purge |
| A starting controller waits for the witnesses | acceptors need the catalog to start, and read-only URLs must work without them |
| Five witnesses in a large cluster | losing two of three only falls back to S3 until three others are appointed |

**First members.** Their put now follows the confirmation, and comes before an upload counts at the latest. Without the object an old catalog asks every acceptor, which failed
for acceptors that it had never heard of. So each acceptor's name is an object, and the put is deferred only for members that have one. The read that looked for first members
is skipped for a timeline that is younger than the controller's lease.

**Simulation.** Up to three controllers crash and pause, requests and puts arrive late, disks are lost, and any backup is put back at any step. Its first version failed in 259
of 3,000 seeds, since its controllers did not look for their own last raise, as the real ones do. Five seeds still failed then, in two ways that the rules do not prevent,
and that the simulation left out:

- A restore that takes no time, while a raise is on its way to witnesses who are then dismissed as silent. Hence the assumption that etcd takes 4 s to restore, which [has since gone](bugs/witnesses-dismissed-by-a-clock.md).
- A controller pauses before its put, through a restore and two raises of the successor, and then takes its put for a confirmation. The simulation lacks the second listing
  and the 10 s limit that guard against this in a real controller, with or without witnesses.

With those, 20,000 seeds pass, and each of five planted bugs is caught.

**Cost.** Two reads of the catalog a second for the appointment, and two for unconfirmed changes. One more raise follows a burst of changes, to forget them.
A change that S3 lacks is protected by two disks only.

**A raise beside the seal.** A deletion is decided by its first commit, since any catalog that has that finishes it. So its raise runs beside the seal, which by itself takes a deletion from
4 rounds to acceptors and 7 to etcd down to 3 and 5. A started fork's answer and its announcement share one raise in the same way.

**Not done.** From a started fork to its first answer the nodes wait for 17 round trips, where they waited for 22 and the goal is 10. The raise is still a commit of its own, which is two
of them: inside the fork's transaction it would make all forks conflict on one row. Nothing here was timed with real round trips.
