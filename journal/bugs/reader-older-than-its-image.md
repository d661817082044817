# A read failed while its server was behind a freed import

**Problem.** A server can have an old manifest of a timeline and a new one of its [image](../freeing-imports.md). A read or an ingest at a position
that the image has given up then failed as unavailable, and began a reload in the background. Each retry began another, and nothing waited for any.
The layer model found it at seeds 1103 and 2047, where 200 attempts in a row failed. No answer was wrong.

| Option | Verdict |
|---|---|
| Let callers pause between attempts | Each attempt still lists the manifests, and a failed reload stays unseen |
| Have the read wait for one reload, as it does when a layer is missing | Chosen |

**A second case.** Ingest cuts a chain at a position that it has not yet shown to reads. The check before the reload refused such a position as "not yet ingested", so no reload began,
and ingest stood still until the page server skipped ahead to a newer manifest for another reason. The model found it at seed 7645. That check now asks only whether the position is kept.

**Cost.** None for other reads.

**Tests.** `a_reader_that_is_older_than_its_image_reloads_before_it_answers`, and `a_reader_that_is_older_than_its_image_reloads_to_cut_a_chain`.
