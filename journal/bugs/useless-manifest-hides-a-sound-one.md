# A useless manifest hid a sound one from a rescue

**Seen.** In a test that damaged each of a deposed owner's objects in turn. If it was the last manifest, all of that owner's uploads were lost.
If two deposed owners had uploaded equally far, and the later one's layers were swept, the other's were not tried.

**Cause.** [A rescue](rescue-misses-unconfirmed-uploads.md) and a sweep read only each tenure's last manifest, and a rescue tried each LSN once.

**Fix.** Both take a tenure's last manifest that can be read. A rescue remembers which manifests it has tried, and goes on while another goes
beyond what is uploaded.

**Tests.** `a_damaged_manifest_does_not_hide_a_deposed_owner_s_earlier_ones`, `a_swept_manifest_does_not_hide_another_that_goes_as_far`.

**Cost.** A rescue pays an upload for each manifest that it tries in vain. A sweep may read one more manifest.

**Held** against 150 random cases, each with three deposed owners, up to four manifests of each, and up to five objects damaged or deleted.
The salvage always reached the furthest manifest that was whole, with the right pages.
