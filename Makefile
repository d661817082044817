export PATH := $(HOME)/.cargo/bin:$(PATH)
NEXTEST := cargo nextest run --workspace --locked
CONFORMANCE := binary(/^conformance/)

.PHONY: demo build test test-distributed conformance lint setup setup-tests

demo: build ## Start a local cluster and show a pull-request run
	scripts/demo.sh

build: setup ## Build target/release/silt
	cargo build --release --locked

test: setup-tests ## Run the unit, simulation and end-to-end tests
	$(NEXTEST) --filterset 'not $(CONFORMANCE)'

test-distributed: setup-tests ## Run the end-to-end tests on etcd, S3 and two controllers
	TEST_DISTRIBUTED=1 $(NEXTEST) --filterset 'package(silt) and not $(CONFORMANCE)'

conformance: setup-tests ## Hold Silt against Postgres's own suites and its own recovery
	$(NEXTEST) --profile conformance --filterset '$(CONFORMANCE)'

lint: setup ## Check the formatting, and run clippy
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- --deny warnings

setup: ## Install the packages and the Rust toolchain that are missing
	@scripts/setup.sh

setup-tests:
	@scripts/setup.sh --tests
