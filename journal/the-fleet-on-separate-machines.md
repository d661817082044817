# The fleet on separate machines

**The questions.** One machine holds [a fleet of 300 tenants](timing-the-tail.md), whose largest has 1.5 GB, and all its roles share processors and a page cache.

1. What is the excess of the full fleet, 2,000 tenants of up to 10 GB, when each role has its own machine? Do its slowest runs wait for the same things?
2. How many runs an hour does a cluster carry beside busy primaries, how does that grow with machines, and does it hold through the loss of a zone?

The first needs the 14 machines and 56 cores on which `76ae5b6` was measured.
