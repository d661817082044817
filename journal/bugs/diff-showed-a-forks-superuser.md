# `silt diff` found a change in every fork with a superuser

**Found by** a model's outside test. After `--fork-superuser`, `silt diff --exit-code` failed for an untouched fork.

**Cause.** Silt itself makes `app` a superuser there, and the dump of roles shows that.

**Fix.** If either side is a fork that lets `app` in as a superuser, that one attribute of that role is not compared.

**Open.** Each side is dumped as its `app`, and a superuser sees more: subscriptions, the options of others' user mappings, and databases that are closed to `app`.
To leave those out would hide a real change to them.

**Test.** `the_superuser_that_a_fork_is_given_is_no_difference`.
