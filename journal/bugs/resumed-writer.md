# A resumed compute host went on in its old term (in part open)

**Showed** on writing an assertion that a writer's saved LSN lies within its own WAL. A host that goes back to a snapshot of its
memory breaks it: nobody has deposed its writer, and the acceptors hold more of its term than it remembers.

**Cause.** Every rule of the log assumes that one term has one WAL. An acceptor takes an append below its end for a repeat, and acknowledges it. The writer
took their end as saved, so it could acknowledge commits whose bytes no acceptor had, and answer from a state that lacked earlier commits.

**First fix.** A writer stops once a status of its own term ends beyond its WAL. The first guess was to assert this, but a panic would
end other tenants' computes for a fault of the machine. That left two cases. A model's review of the known bugs found the second, in the simulation.

1. The writer appends more than it forgot, before it hears any acceptor.
2. It appends less, and a laggard takes that. The writer stops as designed, but after the next election the laggard serves those bytes as committed.

**Second fix.** A restore breaks each connection that has carried anything since the snapshot, because TCP's sequence numbers go back, and heartbeats leave four times a second.
So the writer [checks each new connection](../../crates/consensus/src/client/proposer/reconnections.rs). It fetches the unsaved WAL that the member had not acknowledged on the former one,
and counts it only if it is its own. If it differs, the writer stops. And the member gets no unsaved WAL until it and a majority have answered since, with nothing else.
A forgotten commit is on a majority, so one of those has it. No message or stored format changes, and the acceptors may run 0.2.

Three exceptions keep an ordinary writer going:

- Saved WAL is sent at once, since a lone laggard may be the last place for it.
- Suspect disks count towards that majority, since they may need the writer's WAL to become current.
- WAL can be committed by a head, uploaded and trimmed while its writer is cut off. What follows it is compared instead. If nothing does, it must end where one of the writer's runs does.

**Cost.** None on a connection that lasts. A commit that needs a newly connected member waits for one round, and for one more for each 4 MiB whose acknowledgement was lost.
An acceptor that returns without a majority gets no unsaved WAL.

**Tests.** `transcripts/resumed_writer.rs` has both cases. `simulation/reconnections.rs` has 10,000 seeds each of writers that forgot a commit, writers that forgot nothing, and storms with new connections.
`sockets/reconnections.rs` has real acceptors. The planted bug `new-connection-is-trusted` takes the second fix out. **No real machine was resumed**, so that its connections break is reasoned and not seen.

**Held.** A host with the fix ran on acceptors of 0.2 through 15 pauses and kills of one, two or all of them. No session ended, and all 13,337 commits were there after its compute was killed.
The check of the promises passed a run of 16 kills, pauses and partitions.

**Third fix.** The majority that answers may have none of the forgotten WAL: only a minority took it, or all of it is trimmed. But every status has its acceptor's uptime, which has run on.
So the writer [bounds each member's uptime by its own clock](../../crates/consensus/src/client/proposer/lost_time.rs), counted from when its request left, so that no slow reply can exceed the bound.
If a majority shows over a second more on new connections, it stops before it sends unsaved WAL. No message or stored format changes.

It costs one look-up in a map for each reply. A host whose machine is paused, with its clock, until two connections break now loses its writers, as it does after 10 s if its clock runs on.
`a_resumed_writer_stops_beside_a_majority_that_shows_only_the_time_that_it_lost` shows it, and so do 10,000 seeds of the simulation, which catch the planted bug `writer-ignores-lost-time`.

## What is left

The [fault model](../../docs/guarantees.md#the-operators-duty) still forbids resuming a machine.

| Unnoticed | Expected to fail |
|---|---|
| The connections outlive the restore, since nothing arrived on them after the snapshot, or the new bytes happen to line up with the old frames | `a_resumed_writer_that_writes_more_than_it_forgot_loses_no_commit` |
| Only a laggard's does: it was cut off from the snapshot to the restore, and has not timed out | `a_resumed_writer_that_is_still_connected_to_a_laggard_loses_no_commit` |
| The restore moves the clock on, or loses under 2 s. Nothing was committed after the snapshot, but a minority took WAL, and a majority answers before it. It can win a later election | `a_resumed_writer_whose_forgotten_wal_only_an_absent_acceptor_has_loses_no_commit` |
| With such a clock, all forgotten WAL is trimmed, and ends just where a new run does | no test |

Confirmations of the term do not wait for the comparison either, so until it ends a writer that has appended more than it forgot can answer a read.

## A checksum in each append

It was built in the consensus crate, and left out, since it mends only a case that TCP all but rules out. Commit `0a3459b5` has the patch, as `journal/resumed-writer-checksum.patch`. Each append carries a running checksum of its writer's earlier WAL.
An acceptor keeps that of its own end in memory, takes no append that contradicts it, and returns it. The writer stops if it is not its own.
Nothing is stored: a restart forgets the sum, but also breaks the connection.

| Run | Result |
|---|---|
| The first row above | mended |
| The second row | still "committed log was overwritten" |
| The third row | still "an election could lose a commit" |
| All other transcripts, and the simulations at 10,000 seeds | pass, so no ordinary writer was stopped |

The first row needs connections that have carried the forgotten WAL and still work, which TCP all but rules out. The two that a real restore can produce stay.
For that, requests and replies would need a second protocol version beside 0.2's, and every host and acceptor one more pass over all WAL. The wire and the server were not adapted.

**No content of an append mends those two.** There the acceptors that take the new WAL have heard nothing since the snapshot. They and the writer are in just the state of a run
with no restore, in which they must take it. In the third row they are a majority, so the commit is acknowledged. What could still help comes before the append, or after it. None of it was built:

| Option | Would close | Costs |
|---|---|---|
| A new term whenever most connections are new | the third row | an election after such an outage; a fence that names the old term would miss the writer |
| Reserve each run on a majority before sending it | all | a second round with a flush in every commit, and a new record |
| Stored sums for every run's end, which elections and heads compare | both rows, if all three members return | new forms of the journal and the index, so a cluster version; a request that cuts WAL within a term; a further round for a fork of a busy branch |

With the last, two members that differ cannot tell which of them the third agreed with. So they must wait for it, and the loss of that one disk leaves no way to choose.
