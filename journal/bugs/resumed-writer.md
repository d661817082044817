# A resumed compute host went on in its old term

**Showed** on writing an assertion that a writer's saved LSN lies within its own WAL. A host that goes back to a snapshot of its
memory breaks it: nobody has deposed its writer, and the acceptors hold more of its term than it remembers.

**Cause.** An acceptor takes an append below its end for a repeat, and acknowledges it. The writer took their end as saved, so
it could acknowledge commits whose bytes no acceptor had, and answer from a state that lacked earlier commits.

**Fix.** A writer stops once a status of its own term ends beyond its WAL. The first guess was to assert this, but a panic would
end other tenants' computes for a fault of the machine.

**What is left.** A writer that appends more than it forgot, before it hears any acceptor, is not noticed. Closing that needs a
checksum of the preceding WAL in each append, or a new term after every broken connection. Neither was tried, and the
[fault model](../../docs/fault-model.md#the-operators-duty) forbids resuming a machine.

**Cost.** Three comparisons for each reply.

**Test.** `a_resumed_writer_stops_when_acceptors_have_more_of_its_term`. No real machine was resumed.
