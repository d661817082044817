# One lost request to object storage held up every change

**Seen.** In a test whose store never answers one put, or one listing. That controller confirmed no change and started no first writer
until the request ended, which takes 30 s with S3 and may never happen with a directory.

**Cause.** [Every change waits](old-catalog-passes-for-current.md) for a raise of the edition, and a controller makes one at a time.

**Fix.** The raise's put and listing are hedged. A timeout would have left one more blocked thread behind each time that a directory hangs.

**Tests.** `one_request_that_object_storage_loses_holds_up_no_change`.

**Cost.** A second request when the first takes three times as long as usual.

## Both copies could be lost

**Found by** a model's reading of the entry above. Changes then waited 30 s, or on a directory for ever.

**Fix.** Further copies follow after 1 s, 4 s, 16 s and so on, until one is answered: `a_request_is_answered_although_several_copies_are_lost`.

**Cost.** A request that a directory holds for a day blocks eleven threads, not two.
