# One wrong clock on a controller destroyed data

**Seen.** A controller that ran eight days ahead for a moment dropped all history, expired a fork with three
days to live, and purged a deleted branch and tenant. One that had run eight days behind did the same once it was put right.

**Cause.** Deadlines were stamped by one wall clock, and compared with one.

**Fix.** [A count of elapsed time in the catalog](../../docs/internals/controller.md#deadlines), with a record of every clock
that stamps. A vote among nodes' clocks was not used: on one machine they are all the same clock. The same record
keeps a clock that went back from making an old branch look too young to be kept when it is deleted.

**Cost.** One catalog write for each controller every 2 s. Time without a controller or a catalog does not count, so
things go that much later, and after the upgrade every window runs once more in full. A task that a fast clock
put off is brought forward within ten minutes. Tokens still [expire by wall clocks](slow-controller-accepts-expired-token.md).

**Tests.** `control_plane::clocks`, of which two fail with the planted bug `deadlines-trust-one-clock`, and those in `rows/clock.rs`.
