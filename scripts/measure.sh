#!/usr/bin/env bash
# Runs one benchmark on a fresh local cluster, and prints its report as one line of JSON, with the
# commit, the command and the machine. For example: scripts/measure.sh pr-run --rate 12000
set -euo pipefail

SILT=${SILT:-$(dirname "$0")/../target/release/silt}
COMMIT=${COMMIT:-$(git rev-parse --short HEAD)}
processor=$(sed -n '/^model name/ { s/.*: //p; q }' /proc/cpuinfo)

work=$(mktemp -d -p /var/tmp)
chmod a+x "$work"
export SILT_DIR=$work/cluster
trap '"$SILT" down >&2; rm -rf "$work"' EXIT
"$SILT" up --detach >&2

# A benchmark that fails is a result too.
status=0
report=$("$SILT" --json bench "$@" | tr -d '\n' | tr -s ' ') || status=$?
printf '{"commit": "%s", "command": "%s", "machine": "%s", "status": %d, "report": %s}\n' \
  "$COMMIT" "$*" "$(nproc) cores, $processor" "$status" "${report:-null}"
