# The fleet on separate machines

**The questions.** One machine holds [a fleet of 300 tenants](timing-the-tail.md), whose largest has 1.5 GB, and all its roles share processors and a page cache.

1. What is the excess of the full fleet, 2,000 tenants of up to 10 GB, when each role has its own machine? Do its slowest runs wait for the same things?
2. How many runs an hour does a cluster carry beside busy primaries, how does that grow with machines, and does it hold through the loss of a zone?

The first needs the 14 machines and 56 cores on which `76ae5b6` was measured.

## A stand-in without the shard

The two slowest runs of the first turn were forks of a busy tenant of over 1 GB, a quarter of a minute after a shard had moved. They waited for S3 152 and 132 times,
and for 3.6 and 3.2 s. A move downloads first, so it is not the cause. But a busy owner shares a popular tenant's forks with any server of the route, and only the
second of those is a standby. The logs do not say which server answered, so this is inference from the code.

A server now stands in only after it has said that it holds the shard. Until then the fork goes to the owner, and makes the other download.
Allowing only the standby would have been shorter, but a shard under 1 GiB has none, and a tenant could then use two servers and not three.
