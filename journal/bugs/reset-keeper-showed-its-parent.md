# A reset keeper showed its parent for its old times

**Found by** a model's outside test of branches.

**Showed** after a reset of the branch that a restore had kept. A time at which it had its own rows gave its parent's, with no error.

**Cause.** A reset dropped the times since the branch was created. A keeper is created by the restore, and its history is older.

**Fix.** A reset drops the times since the moment of its parent that the branch shows, which a keeper inherits, and those of the
history's earlier resets. A new field would not have helped the keepers that exist already.

**Cost.** A fork of the past that is reset goes on refusing the times between its moment and its creation; its parent has them. A keeper that an earlier release has reset keeps no trace of its history.

**Test.** `a_reset_drops_the_times_from_before_a_keeper_was_made`.
