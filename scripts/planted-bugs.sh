#!/usr/bin/env bash
# Plants each bug, or those that are named, and fails unless the check of the promises or the fuzzer
# makes the right complaint about it. JOBS says how many run at once.
set -euo pipefail
cd "$(dirname "$0")/.."

BUGS=(
  sequence-log-count brin-hole changed-page-is-closed-late fork-reads-its-parents-changed-page
  nodes-do-not-drain new-format-before-the-version unrecorded-crash
  acknowledge-on-send deposed-writer-acknowledges pages-come-from-the-newest-position
  fork-ignores-its-position one-acceptor-commits head-skips-asynchronous-commits
)

check() { target/debug/silt-promises local "$record" "$@" >"$record.txt" 2>&1 || true; }
strike() { SILT_PLANTED_BUG=$bug check --length 40s --faults "$@"; }
upgrade() { SILT_PLANTED_BUG=$bug check --seed 1 --upgrade-to target/debug/examples/next-release; }
# The fuzzer is told nothing of the bug, and stops at its first failure.
fuzz() {
  SILT_PLANTED_BUG=$bug target/debug/silt-fuzz --length 10m --seed 1 --output "$record" >"$record.txt" 2>&1 || true
}
says() { grep -Eq "$1" "$record.txt"; }
broke() { says "^BROKEN  $1"; }

is_caught() {
  case $bug in
    acknowledge-on-send) SILT_PLANTED_BUG=$bug check --length 0s --disasters late-commit && broke 'promise 1,' ;;
    deposed-writer-acknowledges) strike kill && broke 'promise 2,' ;;
    pages-come-from-the-newest-position) strike kill && broke 'promise 3,' ;;
    fork-ignores-its-position) strike kill && broke 'promise 4,' ;;
    one-acceptor-commits) strike no-majority && broke 'promise 5,' ;;
    head-skips-asynchronous-commits)
      SILT_POSTGRES_SETTINGS=wal_writer_delay=10s strike calm && broke 'a fork has asynchronous commits' ;;
    unrecorded-crash) strike unrecorded-crash --seed 1 && broke 'no node panics' && broke 'no compute ends' ;;
    nodes-do-not-drain) SILT_DRAIN_TIMEOUT=0s upgrade && broke 'a rolling restart' ;;
    new-format-before-the-version) upgrade && grep -q 'has the unknown format' "$record/controller-2.log" ;;
    sequence-log-count) fuzz && says 'FAILED .* sequence .* went back|^  Silt: .*q[0-9]_pkey' ;;
    brin-hole) fuzz && says '^  Silt: .*BRIN summary .* is not in the range map' ;;
    changed-page-is-closed-late | fork-reads-its-parents-changed-page) fuzz && says FAILED ;;
    *) echo "There is no bug named $bug." >&2 && exit 2 ;;
  esac
}

[ $# -gt 0 ] || set -- "${BUGS[@]}"
if [ $# -gt 1 ]; then
  printf '%s\n' "$@" | xargs --max-procs "${JOBS:-1}" --max-args 1 scripts/planted-bugs.sh
  echo "All $# bugs were caught."
  exit
fi

bug=$1 record=target/planted-bugs/$1-$(date +%Y%m%d-%H%M%S)
mkdir -p target/planted-bugs
if is_caught; then
  echo "caught  $bug, in $SECONDS s"
else
  echo "MISSED  $bug, in $SECONDS s: see $record.txt"
  exit 1
fi
