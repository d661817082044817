# A copy refused an index older than `intarray`

**Found by** a model's review of the fix for [a copy's settings](copy-computed-under-other-settings.md).

**Showed.** Nothing was copied from a source with a partial index on the built-in `&&`, made before that extension.

**Cause.** `pg_dump` writes for an empty search path. Under the source's, the text meant the extension's operator, and the comparison saw that.

**Fix.** A definition that calls something else in the rehearsal is tried again with an empty path, and is left out only if it still does.

**Other ways.** An empty path for all would fail generated columns and partition keys whose functions use short names.

**Cost.** One more rehearsal, for such a source only.

**Test.** `definitions_keep_an_operator_that_a_later_extension_hides`.
