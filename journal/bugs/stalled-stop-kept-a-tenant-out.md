# A stalled stop kept another tenant out

**Found by** a model's review of the fix for [stops that became crashes](stops-that-became-crashes.md).

**Seen.** On a full host, a statement that ignored signals held up `silt compute stop`, and another tenant was refused for as long.

**Cause.** Only a displaced compute gave up its place, and one within its tenant's share is not displaced.

**Fix.** A stop that has stalled for 3 s is displaced for another tenant, whatever the shares. It goes on. Counting every slow stop as free would have overcommitted memory with nobody kept waiting.

**Cost.** That start waits about 4.5 s. A save that advances keeps its place.

**Test.** `another_tenant_gets_the_place_of_a_stalled_stop`.
