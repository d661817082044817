# A reload could skip records that were discarded meanwhile

**Showed** by reading, and then with the race forced: a deposed owner served old pages at a position after they had changed.

**Cause.** `adopt` decided on one snapshot that there was more to carry over, and carried it over from a second. If a read on another thread found a local
layer damaged in between, the second had no unconfirmed runs, and its empty memtable began where they had ended. The position advanced to there without their records.

**Fix.** `catch_up` decides again, on the snapshot that it reads. After such a discard the timeline falls back, and ingests the rest from the log.

**Test.** `what_is_discarded_amid_a_reload_is_ingested_again`. A switch makes the discard at that point.

**Cost.** None.

**Held**, by a second reading: a discard before `replace`, during `catch_up` or between two rounds, also with ingest or a flush under way. Each falls back to a whole prefix.
