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
just died moves only once the others miss it too, in about a second.

**Later.** A branch whose compute ended on a host that only gateways reach did not wake until `--gone-after`, as a model's outside test of that lead showed. A refused session is no proof, since
the compute may be saving. So while a wake takes long, the gateway asks the host whether it is over, and passes that on for its id alone. A controller heeds it only if none reaches the host.
It costs a quick wake nothing. The test is `a_branch_whose_compute_ends_on_a_host_that_only_gateways_reach_wakes_on_another`.
