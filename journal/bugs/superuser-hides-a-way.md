# Open: a superuser can hide its way from sanitizing

**Seen.** A tenant passed for sanitized, and had a way to a superuser. `silt tenant sanitize` removed it and was killed, and a superuser's
session deleted [the removal's label](interrupted-sanitizing-leaves-a-past-open.md). The next run found nothing, and a read-only URL
from before still opened.

**Cause.** A later run closes a past only on evidence from the branch's present, and the branch's superuser controls all of that.

**Not fixed.** The catalog could keep the label, or every run that is cut short could count as a removal. Neither would stop that superuser: one
took the way away itself before any run, and the past stayed open too. To see that, a run would have to examine every past state.
The other sound rule is that every run closes the past, which [took a sound tenant's from it](sanitizing-closed-a-sound-past.md).

An earlier release's tenant has its past closed whatever is found. For any other, an operator [can have that done](../../docs/import-export.md#privileges-and-secrets).

**Tests.** `a_killed_run_whose_label_is_deleted_closes_the_past` and `a_way_that_a_superuser_hides_before_a_run_closes_the_past`, which are expected to fail.
