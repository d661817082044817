# After a large write, every fork waited 500 ms and had no page cache

**How it showed.** After 64 GiB of writes, a fork's first answer took 607 to 772 ms at the median, not 44.

**Cause.** The list of changed keys took over 500 ms to make, and its call ended with the compute that had asked. So the next fork began it again.

**Fix.** [The list's cost is bounded, and a host's computes share one call, which outlives them.](../listing-changes.md)

**Cost.** A coarser list drops cached pages that had not changed.

**Tests.** Three on lists of changes in `crates/layers/tests/store/large_tenants.rs`, and those of `crates/page-cache/src/listings.rs`.
