#!/usr/bin/env bash
# Breaks each of the five promises in turn, and fails unless the check blames that promise.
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
