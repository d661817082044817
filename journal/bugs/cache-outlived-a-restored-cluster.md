# A host's cache gave wrong rows after a restore from a backup

The catalog, object storage and the acceptors were put back from a cold backup, and the compute host kept its disk. After an
update and a restart of the compute, a table of 1,000 rows had 1,870. A cache was named by its timeline and trusted through its
LSN, K. A restore brings the same timeline, LSNs and terms again, with other contents.

## Options

| Option | Why not |
|---|---|
| Drop the cache when an election finds the log's end below K | misses a log that another host has taken past K, and every fork |
| Name the cache by term | terms come again too |
| Drop all caches when a host starts | loses them at every ordinary restart, and misses a host that runs through the restore |
| Keep a fingerprint for each LSN that K has been at | a fork between two of them still cannot be judged |
| Check at every start | one more request for each fork of an idle parent |

The cache now keeps the WAL's fingerprint at K. The list of changes carries the fingerprints of both its ends, so a start after K
checks for free. A start at or before K asks once, beside its read of Postgres's state. That answer stands until the host or the
controller restarts, since no restore leaves a controller running.

## What was not obvious

- Entries reached beyond K: a writer stored what it read at its floor as true up to that floor. A backup from between K and the floor
  passes any check at K. Entries now end at K.
- A fork's credentials end at the fork, and K may be later. `has_wal` therefore answers only yes or no.
- Page servers were already safe. Their cache is keyed by a layer's random id, not by an object's name.
- Postgres's statistics are kept with the saved LSN, and dropped by a compute that starts before it. They have no fingerprint, since the host
  would have to ask a page server at each stop. If another host has taken the new WAL past that LSN they are stale counts, as on any host that a branch returns to.

## Cost

Two point reads on shard zero for each list of changes. A cache is dropped if K is no longer kept, when all of it was outdated anyway.
One of WAL without a fingerprint, which only early releases ingested, outlives neither the host's process nor a change of controller.
At first a running host trusted such a cache, and lost sight of a table that was made after a restore. If K is beyond the restored log, the
first compute reads without a cache for ten seconds.
