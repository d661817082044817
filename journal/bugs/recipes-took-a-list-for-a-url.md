# The manual's recipes failed with two controllers

**Found by** a model's outside test of the manual.

**Cause.** `url` in `silt status --json` lists all controllers, as `SILT_URL` takes them. Three recipes gave it to clients that take one.

**Fix.** They take the first. The field stays, since a script that puts it in `SILT_URL` would otherwise lose its failover unseen.

**Test.** `the_recipes_take_one_of_several_controllers`.
