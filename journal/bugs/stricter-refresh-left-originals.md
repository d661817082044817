# A stricter refresh left the originals without a word

**Found by** a model's outside test of the known issues.

**Showed.** After `keep` had become `hide`, a fork and the undeleted `main` still had every phone number.

**Cause.** A refresh promises to keep both, and nothing recorded the earlier rules.

**Fix.** A copy records which columns it has kept, hashed or hidden. A refresh that lets less through is refused until the user purges the tenant, or gives `--keep-earlier-copies`. Nothing is deleted unasked.

The record is a large object in the copy's database `postgres`, so it follows restores, and needs no new format. In the catalog it would swell a row that every fork reads, and 0.2 would drop it.
Comparing the data instead would take a row that somebody added to `main` for an original.

**Cost.** A masked refresh wakes `main`, and needs that option if it cannot. A copy by 0.2 has no record, so its first refresh only warns.

A model's review found that a source's settings for `app` could keep the record from being written, so it is now written first.

**Tests.** `the_rules_are_recorded_whatever_is_set_for_app`, `a_stricter_refresh_waits_for_a_choice`.
