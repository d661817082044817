# A controller that slept through a restore left the two catalogs alike

**Seen** by reading, and then in a test. A catalog counted on in an outage of object storage and was lost. One controller was paused from before the outage
until an earlier backup had been restored, and went on with that. A later backup of the lost catalog then passed for current.

**Cause.** Only [the ids of starts](sibling-catalog-under-a-running-controller.md) told two histories apart, and no controller had started.

**Fix.** An edition's object names the raise that made it: `catalog-editions/EDITION-START-ATTEMPT`. The same commit notes each controller's last raise in
`raises/`. A catalog that lacks a listed raise is refused, at a start, before each raise and every 5 s. Attempts are compared, not editions, since a
controller that lost the reply to a commit may make a lower edition afterwards. The row forgets what a later object stands for, so it stays small.

**Tests**, in `controller/src/tests/restores.rs`: `nor_does_it_pass_if_a_controller_slept_through_the_outage_and_the_first_restore`, and against false refusals
`controllers_that_are_killed_at_any_moment_on_erratic_storage_never_refuse_the_catalog`.

**Cost.** One more row in each raise's commit, and one more read at a start and with each later check of a listing. The former names are still read.
Earlier releases do not see the new ones, so their controllers would miss a restored catalog: upgrade all together, and do not go back.
