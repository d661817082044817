# The stages of .ci/run, and what each waits for. Each is the target of that name in the Makefile.
# SHARE is how many tests a stage other than `test` runs at once.

STAGES := setup setup-tests test-programs lint postgres-suites test test-newest test-distributed \
	conformance fuzz promises rolling-upgrade

.PHONY: all flushed $(STAGES)
all: $(STAGES)

$(STAGES):
	.ci/stage $@ $(ARGUMENTS_$@)

# The build leaves most processors idle while it compiles the controller.
setup-tests test-programs: setup
lint postgres-suites: setup-tests

# Or the first clusters' flushes would wait behind gigabytes of the build's output.
flushed: test-programs setup-tests
	sync --file-system target

# Three chains then run side by side.
test test-newest conformance: flushed
conformance: postgres-suites
test-distributed: test-newest
fuzz: conformance

# These demand that service returns within two minutes of their faults, which a starved cluster cannot do.
promises rolling-upgrade: test test-distributed fuzz

# Cargo locks its directory, so the linter has another.
ARGUMENTS_lint := CARGO_TARGET_DIR=target/lint
ARGUMENTS_test-newest := CLUSTERS=$(SHARE)
ARGUMENTS_test-distributed := CLUSTERS=$(SHARE) ONLY='test(/^log::durability::|^page_servers::failover::/)'
ARGUMENTS_conformance := CLUSTERS=$(SHARE)
ARGUMENTS_fuzz := SEED=1 LENGTH=1m
ARGUMENTS_promises := SEED=1
ARGUMENTS_rolling-upgrade := SEED=1
