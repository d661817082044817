# One bad file stopped the sweep of overflow, or hid every acceptor's address

**Seen.** With 40,000 tenants in a directory, one file that could not be examined kept [the sweep](overflow-after-a-purge.md)
from deleting anything. Without that file, the leading controller grew by 60 MB for 400,000 objects. And one unreadable object
under `acceptors/` hid [all addresses](addresses-read-once.md).

**Cause.** The sweep made one listing of all tenants, which a directory answers whole or not at all. The first address that failed
ended the read of them all.

**Fix.** The sweep lists one tenant at a time, and goes on after a failure. An address that cannot be read is left for the next look.

**Tests.** `overflow_that_a_page_server_left_after_a_purge_is_deleted`, `an_address_that_cannot_be_read_hides_no_other`.

**Cost.** On S3, one more request for each tenant in six hours.
