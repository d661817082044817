# A constraint's large index left the next ones invalid

**Found by** a model's review of the fix for [a constraint that used a damaged index](constraint-used-a-damaged-index.md). After an upgrade, an unlogged GIN index of one row was invalid.

**Cause.** A constraint's index is rebuilt even if it passes the repair's share of the scratch. That set what was left of the share to nothing.

**Fix.** Such an index does not count against the share.

**Not chosen.** Rebuilding the others first. They could take the room that the constraint's index needs, and its failure stops writes.

**Cost.** Until the next stop, the scratch can hold that index and a quarter of its limit more.

**Test.** `a_large_one_of_a_constraint_leaves_the_others_their_share`. Its large index lacks a row, since a sound one is not rebuilt.
