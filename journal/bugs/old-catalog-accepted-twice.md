# Accepting an old catalog twice lowered its edition, or repeated a generation

**Seen** by reading, and in tests. Of two controllers with `--lost-catalog-edition`, the slower set the edition back after the other had
begun to serve. Both stopped, and the catalog had to be accepted again. And each acceptance that ran beside another, or began again
after a crash, moved a shard on to the generations of a later loss. After such a loss a page server could get one of them a second time.

**Cause.** The steps of an acceptance assumed that they ran once.

**Fix.** A generation that has been skipped to stays. Each step reads `lost-edition/`, and writes nothing if it has this edition.

**Tests.** `the_slower_of_two_controllers_that_accept_an_old_catalog_changes_nothing`,
`an_acceptance_that_is_cut_off_and_begun_again_repeats_no_generation_after_the_next_loss`.

**Cost.** One more read for each row during an acceptance.
