# Requests that were served late ended or woke a compute

**Found by** a model's outside test of clients.

**Seen.** One of two controllers was paused, and the other answered in its place. When it resumed, its copy of a `--kill` ended the branch's next compute.
Or it served a login's abandoned wake after `silt compute stop`, so the next fork was one of a running branch, without unlogged rows.

**Cause.** A stop looked for its receipt first, and listed the computes later. A wake named no moment at all.

**Fix.** A stop lists its computes in a transaction that commits only while it has no receipt, and counts itself in the branch's row. A wake names the count of its look-up,
and starts nothing if that has changed; a gateway whose client still waits looks again. A start that has been answered starts nothing, nor does a takeover that a stop has followed.

| Also weighed | Why not |
|---|---|
| Ask the gateway whether the wake is still wanted | a round trip more for each first connection |
| A deadline in the wake | clocks prove nothing |

**Cost.** One more commit to the catalog for each stop, and one more read for a start through the API.

**Not covered.** A late wake can still follow an idle stop, which promises nothing about forks. Controllers and gateways of 0.2 ignore the count.

**Tests.** `compute/late_copies`.
