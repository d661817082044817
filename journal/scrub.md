# Scrubs that repair

A scrub ran only when asked, named a damaged object, and stopped there. One bad block in a live table
also failed every garbage collection of its timeline. The options were weighed on paper.

**Which copies.** Page servers' disk caches hold a layer's exact bytes, and the manifest has checksums
for all of them, so any server can mend any part without owning the shard. Hosts' caches hold single
versions with hints set, which cannot be turned back into a block. Correcting a flipped bit by its CRC
would take random damage for one bit about once in 30,000 blocks, and then give a wrong page.

**Garbage collection around damage.**

| Option | Verdict |
|---|---|
| Rewrite the bad block as versions that fail when read | The lost versions' LSNs are unknown, so the list of changed keys could miss one, and a host would serve a stale page. It also ends all hope of a repair |
| **Leave the damaged run and those before it; thin the rest** | Chosen. What stays is bounded. The later runs must keep every erasure, since it may hide something in the earlier ones |

**Reads.** We took reads for confined already, since a block has its own checksum. A test that reads each page
of a table failed five pages early: the scan's read-ahead had the bad one in its batch. The host now falls
back to the one page that Postgres waits for.

**When.** A task for each tenant would be 40,000 rows, and old tenants would need a migration. One row
walks through the ids instead, at the pace that ends a pass in one period.

Not built: a second copy of manifests and directories, whose loss costs far more than a few pages.
