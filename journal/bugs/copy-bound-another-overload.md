# A copied view called another overload

**Found by** a model's outside test of copies.

**Showed.** `score(integer)` could not come along, so a view, a check and a generated column called `score(numeric)`.

**Cause.** The rehearsal counted on whatever needs a lost function to fail.

**Fix.** [The comparison](../comparing-a-copy.md) has the functions and operators that each object calls. One that calls another is barred, and the rehearsal is repeated, so that what needs it fails too.
A body that is a string records no calls, nor does an application, so a lost function needs `--partial` whenever an overload with as many arguments arrives.

**Other ways.** Following `pg_dump`'s dependencies would miss a call that changes for another reason, such as the search path.

**Cost.** A second rehearsal for such a source.

**Tests.** `nothing_is_bound_to_another_overload_than_in_the_source`.
