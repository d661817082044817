# Temporary data that fitted a host's disk failed beside a primary's cache

**Seen.** On a file system of 800 MiB, a primary had cached 450 MiB. Another tenant's temporary table of 450 MiB failed with "No space left on device" after a second, at 244 MiB.
The primary was giving its room back, and had been asked to only half a second before.

**Cause.** A limit never promises more than the file system has at that moment. The library took that limit for final, and failed a write as soon as the pages that must stay had reached it.

**Fix.** The host also says what the limit will be once the others have dropped their [cached pages](../scratch-as-a-cache.md). A write fails at once only beyond that. Otherwise it waits, as it does for its own evictions.

**Cost.** While page servers are down no written page can be dropped, so such a write waits for `--read-timeout` before it fails. It can be cancelled.

**Tests.** `a_write_waits_for_the_room_that_other_computes_are_giving_back` in the library; `a_lone_primary_caches_in_most_of_the_disk_and_others_take_their_share_of_that` in the host.
