# The first listed object was taken for the newest

**Found by** a model's outside test of the layers, and its follow-up on the catalog's editions.

**Showed** behind a proxy that lists in another order, as S3's directory buckets do. After one late put, an owner took a replaced manifest
for the newest, and its sweep deleted the true one with its layer. The branch no longer started. An old catalog passed for current in the
same way, and also when a listing was answered with `<Error>` under status 200.

**Cause.** Names count down, and the newest object was whatever a listing of one key gave. Nothing had shown that the store lists by name.
And `object_store` reads any XML as a listing, so an error was an empty folder.

**Fix.** A listing that is cut short counts only if it is sorted, and this process has seen the store give exactly the first 12 of 16 probe objects.
Otherwise the whole folder is listed and sorted here. The HTTP client fails an answer whose root element is no listing's.

**Other ways.** Refusing such a store at a controller's start would shut out a cluster that has data there. Always listing the whole folder
has to pass every deleted name in a bucket with versioning, which [is slow, or wrong](versioned-bucket-hid-the-newest-objects.md).

**Stored data.** A layer that was deleted cannot be brought back. `silt scrub` names it.

**Cost.** One more listing for each process, beside its first, and 16 empty objects, which nothing waits for. On a store without order,
each such listing has a probe beside it, and one more after it if it was cut short.

**Tests.** `the_newest_objects_are_found_in_whatever_order_a_store_lists`, `only_a_listing_shows_that_a_folder_is_empty`.
