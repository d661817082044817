# CI failed on a fresh machine

**Found by** a model's outside run of `.ci/run` on a new machine.

**Showed** as "could not find `Cargo.toml`" in `make conformance`. A second run passed.

**Cause.** `scripts/postgres-suites.sh` changed to its download's directory, and then ran its command there.

**Fix.** The download runs in a subshell.

**Test.** `SILT_SUITES_DIR=$(mktemp -d) scripts/postgres-suites.sh pwd` prints the checkout. It downloads Postgres's source, so it is no part of CI.
