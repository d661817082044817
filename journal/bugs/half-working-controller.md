# A half-working controller killed healthy computes

**Seen.** Four ways, where a dead controller would have done no harm. Cut from a host, it ended a branch's sessions at
each login, and as the leader it killed every compute that the other controller started there. Unable to call hosts,
it kept gateways from waking anything. Back from a pause, it killed the computes that had started meanwhile.

**Cause.** It took its own view for the truth: a host that it did not hear was lost, a report was dated when it was
read, and its fitness left out whether its own calls got through.

**Fix.** [A lease ends only on the host's present word, or when nobody reaches the host](../../docs/internals/controller.md#leases).
Controllers ping hosts, and one that reaches fewer than another is unfit and does not lead.

**Tests.** The controller's `tests/half_working.rs`. Each fails with the planted bug `controller-trusts-its-own-view`.

**Cost.** Two pings a second from each controller to each host. With several controllers, a start on a host that has
just died moves only once the others miss it too, in about a second. A branch whose compute stops on a host that only gateways reach
does not wake until `--gone-after`.

**Open.** That last cost breaks the promise that others take a cut-off node's work. No controller can tell such a compute from one that still serves clients. The gateway can, since the host
tells it so, but passing that on takes a new message, and was not tried. `a_branch_whose_compute_ends_on_a_host_that_only_gateways_reach_wakes_on_another` is expected to fail.
