# Overflow that was left after a purge stayed for good

**Seen.** An overflowed layer that was placed under a purged branch, as a page server leaves one, was never deleted.

**Cause.** A server [overflows](overflow-without-puts.md) when it is cut off from the catalog, so it does not hear of a purge.
If it then crashed, or its delete failed, only an owner would have looked, and a purged timeline has none.

**Fix.** The leading controller lists the tenants' objects when it first leads, and every six hours. It deletes the overflow of
timelines that have no row, and nothing else, so an old catalog cannot make it lose data. One more sweep after each purge would
not do: nothing bounds how long a server stays cut off.

**Tests.** `overflow_that_a_page_server_left_after_a_purge_is_deleted`.

**Cost.** One listing of each tenant's objects in six hours, which on S3 is a request for each tenant and each thousand objects.
