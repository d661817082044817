# An old read-only compute's rows could not be read

**Seen.** By reading, while the old row types were copied for the migration. `76ae5b6` appended a term to `Pin`. But a pin is also in the
middle of `Compute`, `Slot` and `Transfer`. There the term took the first byte of the next field, and the row counted as damaged.

**Fix.** The migration tries both shapes, and demands that one uses every byte. The field after the pin is a timestamp as text, so only one can fit.
Rows now name their fields, so [the fault's kind is gone](../tagged-rows.md).

**Test.** `the_lease_of_a_read_only_compute_is_read_from_before_pins_had_a_term`, on dumps of real catalogs. No dump has an export in progress.
