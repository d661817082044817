# Resident shards lost their disk, or wasted it

A second reading of [residency](../resident-shards.md) found five faults. None gave a wrong answer.

| Fault | Fix |
|---|---|
| Whenever an acceptor on the same disk grew, a full cache cut off its last slots, pinned or not. A resident shard then took 61 requests to read | pinned chunks are copied down first, up to 1 GiB at a time, since ingest may be waiting |
| A purged timeline's chunks kept their slots. With no default limit any more, forks' layers would have filled most of the disk | they are freed, if the timeline was active |
| A shard counted every branch of the last four days, and lost its place whole, with `main` | it first gives up branches that are unused for six hours |
| A start had the standby read the manifests of all those branches, up to every ten seconds | only those of the lineage that starts |
| A move that failed or was overtaken left its copy pinned, which made that server look too full for the next try | the route decides who lets go, however the move ends |

The last has no test. A controller that dies during a move still leaves the copy, as a standby that gives way to others.
