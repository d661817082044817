# A scrub left things out

**Found by** a model's outside test of the operator's tools.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| After a restore of the catalog it passed a branch that lacked a layer. | It skipped timelines whose row shows no upload. | It also takes those that have a folder. | `scrub_does_not_pass_uploads_that_the_catalog_has_forgotten` |
| It passed damaged dates, archived WAL and records of members. | It read only manifests and layers. | It decodes those too. | `scrub_names_damaged_wal_dates_and_members` |
| A scrub of all dropped its findings when a tenant was deleted. | Any error ended it at once. | It passes over such a tenant, and prints its findings before any other failure. | `a_scrub_of_all_keeps_its_findings_when_a_tenant_is_deleted` |

`make promises` and a model's test of the upgrade then found that it took the note of a deletion for a damaged record of members: `scrub_passes_the_note_of_a_deletion`.

**Left.** It does not notice that one of those further objects is missing, nor a lost manifest of an upload that the catalog has forgotten.

**Cost.** Three listings and some reads for each timeline that was written.
