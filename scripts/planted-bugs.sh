#!/usr/bin/env bash
# Breaks each of the five promises in turn, and fails unless the check blames that promise. Then
# switches off the fixes for two wrong answers of 0.1, has the page cache serve stale pages, and fails
# unless the fuzzer finds each.
set -euo pipefail
cd "$(dirname "$0")/.."

expect_caught() {
  local promise=$1 bug=$2 faults=$3
  local record=target/promises/$bug
  rm -rf "$record"
  SILT_PLANTED_BUG=$bug target/debug/silt-promises local "$record" --length 40s --faults "$faults" || true
  grep -q "^BROKEN  promise $promise," "$record/verdict.txt" || {
    echo "The check missed $bug." >&2
    exit 1
  }
}

expect_caught 1 acknowledge-on-send blackout
expect_caught 2 deposed-writer-acknowledges kill
expect_caught 3 pages-come-from-the-newest-position kill
expect_caught 4 fork-ignores-its-position kill
expect_caught 5 one-acceptor-commits no-majority
echo "The check caught all five bugs."

record=target/promises/unrecorded-crash
rm -rf "$record"
target/debug/silt-promises local "$record" --length 40s --seed 1 --faults unrecorded-crash || true
for promise in 'no node panics' 'no compute ends'; do
  grep -q "^BROKEN  $promise" "$record/verdict.txt" || {
    echo "The check missed a crash that broke: $promise." >&2
    exit 1
  }
done
echo "The check caught the crashes of Postgres and of a node."

record=target/promises/bad-upgrade
upgrade() {
  rm -rf "$record"
  target/debug/silt-promises local "$record" --seed 1 --upgrade-to target/debug/examples/next-release || true
}
SILT_DRAIN_TIMEOUT=0s upgrade
grep -q '^BROKEN  a rolling restart' "$record/verdict.txt"
SILT_PLANTED_BUG=new-format-before-the-version upgrade
grep -q 'has the unknown format' "$record/controller-2.log"
echo "The check caught nodes that do not drain, and a format that came too early."

# The fuzzer is told nothing of the bug, and stops at its first failure.
expect_fuzzed() {
  local bug=$1 complaint=$2
  local verdict=target/fuzz/$bug.txt
  mkdir -p target/fuzz
  SILT_PLANTED_BUG=$bug target/debug/silt-fuzz --length 10m --seed 1 --output "target/fuzz/$bug" | tee "$verdict" || true
  grep -Eq "$complaint" "$verdict" || {
    echo "The fuzzer missed $bug." >&2
    exit 1
  }
}

expect_fuzzed sequence-log-count 'FAILED .* sequence .* went back|^  Silt: .*q[0-9]_pkey'
expect_fuzzed brin-hole '^  Silt: .*BRIN summary .* is not in the range map'
expect_fuzzed changed-page-is-closed-late 'FAILED'
expect_fuzzed fork-reads-its-parents-changed-page 'FAILED'
echo "The fuzzer found all four bugs."
