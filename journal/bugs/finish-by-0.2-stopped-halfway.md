# `silt upgrade finish` of 0.2 stopped halfway

**Found by** a model's outside test of the upgrade from 0.2.

**Showed** as a failure that left the cluster at version 4, while `silt upgrade status` still offered the way back.

**Cause.** That command line raises one version at a time, and the migrations of version 4 barred the next.

**Fix.** Only migrations up to 0.2's version bar a rise, as when versions are skipped. The status says which version a release must support to go back to it.

**Cost.** None.

**Test.** `the_version_rises_only_when_asked_once_every_node_supports_it_and_its_steps_are_finished`.
