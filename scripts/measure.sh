#!/usr/bin/env bash
# Runs one benchmark on a fresh local cluster, and prints its report as one line of JSON, with the
# commit, the command and the machine. For example: scripts/measure.sh pr-run --rate 12000
#
# SILT is the binary that runs the cluster, and BENCH the one that measures it, if that is another.
# WORK_DIR is where the cluster is kept, if not /var/tmp.
# Object storage is the test S3 server, OBJECT_LATENCY away [20ms]; set that to nothing for a directory.
# Build both with `cargo build --release -p silt -p silt-test-s3`.
set -euo pipefail

SILT=${SILT:-$(dirname "$0")/../target/release/silt}
BENCH=${BENCH:-$SILT}
TEST_S3=${TEST_S3:-$(dirname "$BENCH")/silt-test-s3}
COMMIT=${COMMIT:-$(git rev-parse --short HEAD)}
processor=$(sed -n '/^model name/ { s/.*: //p; q }' /proc/cpuinfo)

work=$(mktemp -d -p "${WORK_DIR:-/var/tmp}")
chmod a+x "$work"
export SILT_DIR=$work/cluster
trap '"$SILT" down >&2; [ -z "${s3:-}" ] || kill "$s3"; rm -rf "$work"' EXIT
OBJECT_LATENCY=${OBJECT_LATENCY-20ms}
if [ -n "$OBJECT_LATENCY" ]; then
  exec {settings}< <(exec "$TEST_S3" "$work/s3" --listen 127.0.0.1:0 --latency "$OBJECT_LATENCY")
  s3=$!
  for _ in 1 2 3 4; do read -r setting <&"$settings" && export "${setting?}"; done
  export SILT_OBJECT_STORE=s3://silt/bench SILT_MONITOR_URLS=$AWS_ENDPOINT
fi
"$SILT" up --detach >&2

# A benchmark that fails is a result too, so its report is printed first.
status=0
report=$("$BENCH" --json bench "$@" | tr -d '\n' | tr -s ' ') || status=$?
printf '{"commit": "%s", "command": "%s", "machine": "%s", "status": %d, "report": %s}\n' \
  "$COMMIT" "$*" "$(nproc) cores, $processor" "$status" "${report:-null}"
exit $status
