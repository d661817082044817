# A lost catalog dropped all commits since a rescue

**Found by** a model's outside test of the operator's tools.

**Seen.** A rescue under load kept a survivor's tail. The catalog was then restored from an earlier snapshot. All later commits, uploaded ones too, were on no branch, and nothing named the loss.

**Cause.** A timeline's record is stored when a wake gives it members. The heir gets its members from the rescue, and has WAL already, so it passed for announced.

**Fix.** The heir's announcement is due like any other, so a wake or an upload stores the record. The rescue stores it too, because a fork of the heir may come before either.
The object is put only once, so nobody puts it until the heir has a branch, which may be a deleted one.

**Cost.** A rescue reads the row of each fork of its timeline, and makes one more put.

**Left.** An heir that an earlier release made has no record. It is safe from the next snapshot on.

**Test.** `log::tails::a_catalog_from_before_a_rescue_adopts_what_was_committed_after_it`
