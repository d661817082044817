export PATH := $(HOME)/.cargo/bin:$(PATH)
# Each test reserves two of nextest's threads, of which there is by default one for each core.
NEXTEST := cargo nextest run --workspace --locked $(if $(CLUSTERS),--test-threads $$((2 * $(CLUSTERS))))
CONFORMANCE := binary(/^conformance/)
VERSIONED := package(silt-postgres) and kind(test) and not binary(replay_fuzz) and not test(/_images_|the_writer_finds/) \
	or package(silt) and test(/^(compute::(clean_stops|copies|interruptions|library|postgres_state|unlogged_forks)|log::overlapping_flushes|security::superusers|tls::identity)::|unlogged_bloom|in_a_toast_index|^tools::failed_runs::the_slowest_statements/)
# These tests fail for an ordinary user, so nextest leaves them out and counts them as skipped.
UNRUNNABLE := $(if $(filter 0,$(shell id -u)),none(),test(/_needs_root$$/))

.PHONY: demo build package check test test-newest test-distributed conformance promises rolling-upgrade fuzz planted-bugs open-bugs lint setup setup-tests test-programs postgres-suites

demo: build ## Start a local cluster and show a pull-request run
	scripts/demo.sh

build: setup ## Build target/release/silt
	cargo build --release --locked --package silt

package: build ## Build a Debian package and an archive in target/dist
	scripts/package.sh $(or $(CARGO_TARGET_DIR),target)/release/silt target/dist

check: lint ## Lint, and run the tests that need no cluster
	$(NEXTEST) --filterset 'not package(silt) and not $(CONFORMANCE) and not $(UNRUNNABLE)'

test: setup-tests ## Run the unit, simulation and end-to-end tests; takes ONLY=filter, TEST_POSTGRES=18 and CLUSTERS=8
	$(NEXTEST) --filterset 'not $(CONFORMANCE) and not $(UNRUNNABLE) and ($(or $(ONLY),all()))'

test-newest: ## Run, on the newest Postgres, the tests that depend most on its version
	TEST_POSTGRES=18 $(MAKE) test ONLY='$(VERSIONED)'

test-distributed: setup-tests ## Run the end-to-end tests on etcd, S3 and two controllers; takes ONLY=filter
	TEST_DISTRIBUTED=1 $(NEXTEST) --filterset 'package(silt) and not $(CONFORMANCE) and not $(UNRUNNABLE) and ($(or $(ONLY),all()))'

conformance: setup-tests ## Hold Silt against Postgres's own suites and its own recovery; takes TEST_POSTGRES=17 or 18
	scripts/postgres-suites.sh $(NEXTEST) --profile conformance --filterset '$(CONFORMANCE)'

promises: test-programs ## Check the promises under load and faults; takes LENGTH=1h, SEED=7 and FLAGS
	target/debug/silt-promises local target/promises/$$(date +%Y%m%d-%H%M%S) \
		--length $(or $(LENGTH),2m) $(if $(SEED),--seed $(SEED)) $(FLAGS)

rolling-upgrade: test-programs $(FROM) ## Check the promises through an upgrade node by node, and a rollback; takes FROM=program, SEED=7 and FLAGS
	target/debug/silt-promises local target/promises/upgrade-$$(date +%Y%m%d-%H%M%S) \
		$(if $(FROM),--upgrade-from $(FROM),--upgrade-to target/debug/examples/next-release) $(if $(SEED),--seed $(SEED)) $(FLAGS)

# The release build of a commit, as in `make rolling-upgrade FROM=target/commits/0a3459b5/silt`.
target/commits/%/silt: | setup
	rm -rf $(@D)
	git clone --quiet --shared --no-checkout . $(@D)/source
	git -C $(@D)/source checkout --quiet --detach $$(git rev-parse --verify '$*^{commit}')
	cd $(@D)/source && cargo build --release --locked --package silt --target-dir target
	mv $(@D)/source/target/release/silt $@
	rm -rf $(@D)/source

fuzz: test-programs ## Run random SQL, forks and kills in step with stock Postgres; takes LENGTH=1h, SEED=7, JOBS=8, REPLAY=script and FLAGS
	target/debug/silt-fuzz $(if $(LENGTH),--length $(LENGTH)) $(if $(SEED),--seed $(SEED)) \
		$(if $(JOBS),--jobs $(JOBS)) $(if $(REPLAY),--replay $(REPLAY)) $(FLAGS)

planted-bugs: test-programs ## Plant known bugs, and see that the check of the promises and the fuzzer notice; takes JOBS=3
	scripts/planted-bugs.sh

open-bugs: setup-tests ## Run the scripts of the known issues, and expect each to fail; takes ONLY=names and JOBS=3
	cargo build --release --locked --package silt --package silt-test-s3
	SILT_BIN=$(abspath $(or $(CARGO_TARGET_DIR),target))/release/silt scripts/open-bugs/run.py $(if $(JOBS),--jobs $(JOBS)) $(ONLY)

lint: setup-tests ## Check the formatting, and run the linters and the type checker
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- --deny warnings
	flake8 --max-line-length 120 scripts/plot.py scripts/record-release.py scripts/test-cost.py crates/silt/tests/end_to_end/tls
	flake8 --config scripts/open-bugs/.flake8 scripts/open-bugs
	mypy --strict --cache-dir target/mypy scripts/plot.py scripts/record-release.py scripts/test-cost.py scripts/open-bugs/run.py
	scripts/open-bugs/run.py --check
	shellcheck --severity warning .ci/run .ci/stage scripts/bench-sparse.sh scripts/far.sh scripts/package.sh
	cc -Wall -Wextra -Werror -fsyntax-only scripts/far.c

setup: ## Install the packages and the Rust toolchain that are missing
	@scripts/setup.sh

# Built as for the tests: with assertions, and with the switches of the planted bugs.
test-programs: setup-tests
	cargo build --workspace --all-targets --locked

postgres-suites: setup-tests
	scripts/postgres-suites.sh

setup-tests:
	@scripts/setup.sh --tests
