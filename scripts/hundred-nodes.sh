#!/usr/bin/env bash
# Runs 100 storage nodes, two controllers and etcd on this machine, and prints what the controllers
# and the catalog spend under several loads. Needs about 8 cores, 16 GB of memory and 10 GB of disk.
set -euo pipefail

SILT=${SILT:-$(dirname "$0")/../target/release/silt}
PHASE_SECONDS=${PHASE_SECONDS:-60}
AWAKE=200
BUSY=50
COMMITS_PER_SECOND_EACH=40

work=$(mktemp -d)
chmod a+x "$work"
# etcd listens below the ports that `silt up` picks from, or the two would race for one.
export SILT_DIR=$work/cluster SILT_ETCD=http://127.0.0.1:9379
export SILT_MEMORY_CACHE=128MiB SILT_DISK_CACHE=256MiB SILT_IDLE_TIMEOUT=1h
etcd --data-dir "$work/etcd" --listen-client-urls $SILT_ETCD --advertise-client-urls $SILT_ETCD \
  --listen-peer-urls http://127.0.0.1:9380 2>"$work/etcd.log" &
etcd=$!
trap '"$SILT" down >&2; kill $etcd; rm -rf "$work"' EXIT

"$SILT" up --detach --acceptors 50 --pageservers 50 --controllers 2 >&2
of_role() { "$SILT" --json status | jq -r ".nodes[] | select(.role == \"$1\") | .$2"; }
mapfile -t controllers < <(of_role controller pid)
mapfile -t monitors < <(of_role controller monitor_url)
mapfile -t storage < <(of_role acceptor pid && of_role pageserver pid)

sum() { awk '{ total += $1 } END { printf "%.3f\n", total }'; }
processor_seconds() { for pid; do awk '{ print ($14 + $15) / 100 }' "/proc/$pid/stat"; done | sum; }
megabytes() { for pid; do awk '/^RssAnon/ { print $2 / 1000 }' "/proc/$pid/status"; done | sum; }
metric() {
  curl --silent --oauth2-bearer "$(<"$SILT_DIR/secrets/monitor.token")" "${@:2}" |
    awk -v name="$1" '$1 == name { print $2 }' | sum
}

# One line of totals that only grow, the time first.
totals() {
  echo "$EPOCHREALTIME" \
    "$(processor_seconds "${controllers[@]}")" "$(processor_seconds $etcd)" \
    "$(processor_seconds "${storage[@]}")" \
    "$(metric silt_controller_catalog_reads_total "${monitors[@]/%//metrics}")" \
    "$(metric silt_controller_catalog_commit_seconds_count "${monitors[@]/%//metrics}")" \
    "$(metric etcd_mvcc_db_total_size_in_use_in_bytes $SILT_ETCD/metrics)"
}

measure() {
  local before
  before=$(totals)
  sleep "$PHASE_SECONDS"
  printf '%s\t' "$1"
  printf '%s\n' "$before" "$(totals)" | awk '
    NR == 1 { split($0, was) }
    NR == 2 { for (i = 2; i <= NF; i++) printf "%.3f\t", ($i - was[i]) / ($1 - was[1]) }'
  printf '%s\t%s\n' "$(megabytes "${controllers[@]}")" "$(megabytes "${storage[@]}")"
}

printf '%s\t' load 'controller cores' 'etcd cores' 'storage cores' 'catalog reads/s' \
  'catalog commits/s' 'etcd bytes/s' 'controller MB'
echo 'storage MB'
measure idle

for tenant in $(seq $AWAKE); do
  "$SILT" tenant create "t$tenant" >/dev/null
  psql --quiet "$("$SILT" url "t$tenant/main")" --command 'create table events (at timestamptz)'
done
measure "$AWAKE awake computes"

echo 'insert into events values (now())' >"$work/commit.sql"
writers=()
for tenant in $(seq $BUSY); do
  pgbench --no-vacuum --file "$work/commit.sql" --rate $COMMITS_PER_SECOND_EACH \
    --time $((PHASE_SECONDS + 10)) "$("$SILT" url "t$tenant/main")" >/dev/null &
  writers+=($!)
done
sleep 5
measure "and $BUSY of them committing"
for writer in "${writers[@]}"; do wait "$writer"; done

# At 100 a minute, these outlast the phase. The benchmark says when its first run starts.
exec {job}< <("$SILT" bench pr-run --runs $((PHASE_SECONDS * 3)) --quiet 1s 2>&1)
while read -r line <&"$job" && [[ $line != *"runs at"* ]]; do :; done
measure "the main job"
cat <&"$job" >&2
