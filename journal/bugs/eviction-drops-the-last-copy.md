# Evicting a tenant dropped the last copy

**Showed** with real processes. With two disks lost, `POST /v1/tenants/{tenant}/evict` took commits from what `silt rescue` had listed as kept.

**Cause.** An idle or full page server [looks for another copy](deposed-owner-drops-the-last-copy.md) before it drops a timeline. One that was told to forget a tenant did not.

**Fix.** It looks too, and keeps the timelines for which it finds none. A deleted timeline is forgotten by name, and still leaves at once.

**Test.** `an_operator_does_not_evict_the_last_copy`.

**Cost.** An eviction asks the acceptors about each timeline that is not uploaded, for up to two seconds. Without an answer it stays in memory.

**Held**, by reading: a purged tenant, whose logs are deleted first, so that the search uploads nothing; and `make promises`, which uploads before it evicts.
