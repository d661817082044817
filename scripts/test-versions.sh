#!/usr/bin/env bash
# Runs, on each version of Postgres that is named, the tests that depend most on the version:
# replay against its oracles, the regression scripts with tiny caches, some of the end-to-end
# tests, and the fuzzer. The versions run side by side. With ALL=1 each runs every test instead.
# BRIEF=1 leaves out the regression scripts, whose output still varies between any two servers now
# and then, since they were written for 15.
set -euo pipefail
cd "$(dirname "$0")/.."

filter='binary(/^(replay|recovery)$/)
  | test(/^compute::(copies|patches|postgres_state)::|^security::imports::/)'
[ -n "${BRIEF:-}" ] || filter+=' | test(=regression_suite_with_tiny_everything)'
[ -z "${ALL:-}" ] || filter='all()'
logs=target/test-versions
mkdir -p $logs

test_version() {
  export TEST_POSTGRES=$1
  target/debug/silt-fuzz --seed "$1" --jobs 1 --length 1m --output "target/fuzz/$1" &
  local fuzzer=$! status=0
  cargo nextest run --workspace --locked --profile conformance --filterset "$filter" || status=1
  wait $fuzzer && return $status
}

declare -A runs
for version; do
  test_version "$version" >"$logs/$version.log" 2>&1 &
  runs[$version]=$!
done
status=0
for version; do
  wait "${runs[$version]}" || status=1
  echo "--- PostgreSQL $version"
  cat "$logs/$version.log"
done
exit $status
