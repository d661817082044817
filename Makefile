export PATH := $(HOME)/.cargo/bin:$(PATH)
NEXTEST := cargo nextest run --workspace --locked
CONFORMANCE := binary(/^conformance/)
# Debian 12 has only PostgreSQL 15, on which the tests run unless TEST_POSTGRES names another.
LATER_POSTGRES := 16 17 18

.PHONY: demo build package test test-distributed test-radosgw test-versions conformance promises fuzz planted-bugs lint setup setup-package setup-tests test-programs

demo: build ## Start a local cluster and show a pull-request run
	scripts/demo.sh

build: setup ## Build target/release/silt
	cargo build --release --locked --package silt

package: build setup-package ## Build a .deb and an OCI image in target/package; takes IMAGE_PACKAGES to add to the image
	deb=$$(packaging/deb.sh target/release/silt target/package) && echo $$deb && \
		packaging/image.sh $$deb target/package/silt-image.tar $(IMAGE_PACKAGES)

test: test-programs ## Run the unit, simulation and end-to-end tests
	$(NEXTEST) --filterset 'not $(CONFORMANCE)'

test-distributed: test-programs ## Run the end-to-end tests on etcd, S3 and two controllers; takes ONLY=filter
	TEST_DISTRIBUTED=1 $(NEXTEST) --filterset 'package(silt) and not $(CONFORMANCE) and ($(or $(ONLY),all()))'

test-radosgw: test-programs ## Run them on a real S3, Ceph's radosgw, which this starts; takes ONLY=filter
	@scripts/setup.sh --radosgw
	scripts/radosgw.sh $(MAKE) test-distributed

test-versions: test-programs ## Run the oracles, the regression scripts and the fuzzer on later versions; takes VERSIONS=18, ALL=1
	ALL=$(ALL) BRIEF=$(BRIEF) scripts/test-versions.sh $(or $(VERSIONS),$(LATER_POSTGRES))

conformance: test-programs ## Hold Silt against Postgres's own suites and its own recovery
	$(NEXTEST) --profile conformance --filterset '$(CONFORMANCE)'

promises: test-programs ## Check the promises under load and faults; takes LENGTH=1h, SEED=7 and FLAGS
	target/debug/silt-promises local target/promises/$$(date +%Y%m%d-%H%M%S) \
		--length $(or $(LENGTH),2m) $(if $(SEED),--seed $(SEED)) $(FLAGS)

fuzz: test-programs ## Run random SQL, forks and kills in step with stock Postgres; takes LENGTH=1h, SEED=7, JOBS=8, REPLAY=script and FLAGS
	target/debug/silt-fuzz $(if $(LENGTH),--length $(LENGTH)) $(if $(SEED),--seed $(SEED)) \
		$(if $(JOBS),--jobs $(JOBS)) $(if $(REPLAY),--replay $(REPLAY)) $(FLAGS)

planted-bugs: test-programs ## Plant known bugs, and see that the check of the promises and the fuzzer notice
	scripts/planted-bugs.sh

lint: setup ## Check the formatting, and run clippy
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- --deny warnings

setup: ## Install the packages and the Rust toolchain that are missing
	@scripts/setup.sh

# Built as for the tests: with assertions, and with the switches of the planted bugs.
test-programs: setup-tests
	cargo build --workspace --all-targets --locked
	target/debug/silt postgres install $(LATER_POSTGRES)

setup-package:
	@scripts/setup.sh --package

setup-tests:
	@scripts/setup.sh --tests
