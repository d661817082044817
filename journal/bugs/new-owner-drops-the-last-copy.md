# A page server dropped the last copy on becoming the owner

**Seen.** Only a page server that had stood in for the dead owner had the last commits. The rescue listed them as kept, made
that server the owner, and so destroyed them.

**Cause.** A new owner starts from the newest manifest, and kept what it had ingested only if that began exactly there.

**Fix.** It first ingests its own later changes again, on top of that manifest, a memtable's worth at a time. Keeping the old
layers would not do: they overlap the manifest, and their chains were measured against other runs. Any new owner does so,
since the shard may move before the rescue. And a reader that waits for acceptors adopts a manifest only if it goes further.

**Test.** `a_reader_that_becomes_the_owner_keeps_all_that_it_has_ingested`.

**Cost.** Taking a shard over waits for that work. At first it [gave up on large records and on errors](relief-drops-the-last-copy.md).
