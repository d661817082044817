#!/usr/bin/env bash
# Starts a throw-away cluster on separate machines, with TLS, etcd and the test S3 server, and
# measures it. Every machine runs this as root, with the same options and one of these commands:
#
#   secrets          once, anywhere; then copy the --secrets directory to every machine
#   start HOST       on each machine, with its own name: starts its roles in the background
#   stop             ends what `start` began on this machine, and deletes its data
#   bench ARGUMENT…  on a machine of its own: waits for the nodes, and runs `silt bench ARGUMENT…`
#   run COMMAND…     the same for any command, which gets the variables that lead `silt` to the cluster
#
# Options come first. Hosts are DNS names, separated by commas, and one may have several roles.
#
#   --control HOSTS      each runs a controller and a member of etcd
#   --acceptors HOSTS
#   --pageservers HOSTS  with LAYOUT=together, those of --compute run the page servers instead
#   --compute HOSTS      each runs a compute host and a gateway; the first also runs stock Postgres,
#                        which takes up to 4 GB of memory
#   --stock-processors N     how many of that machine's processors only stock Postgres uses [a fifth]
#   --one-machine true       all hosts share those processors, so all keep off them
#   --objects HOST       the test S3 server
#   --secrets DIRECTORY
#   --data DIRECTORY     [/var/tmp/silt-bench]
#   --logs DIRECTORY     [logs, in that one]
#   --object-latency TIME    added to each request; give 0s if the network is that slow already [20ms]
#   --object-tail TIME       one request in fifty is slower still, by this much on average [0s]
#   --network-device NAME    whose bytes are counted [all]
#
# SILT is the binary that runs the nodes, and BENCH the one that measures them, if that is another.
# Each machine is a zone of its own, unless SILT_ZONE names one.
# Nodes take their settings from SILT_* variables. Bytes over the network and processor time are
# reported if every machine has prometheus-node-exporter.
# With STANDBYS=1, as `bench commit` and `bench primaries` need, stock Postgres waits for one of two
# standbys on the first two acceptors' machines.
set -euo pipefail

here=$(dirname "$(realpath "$0")")
SILT=${SILT:-$here/../target/release/silt}
BENCH=${BENCH:-$SILT}
TEST_S3=${TEST_S3:-$(dirname "$BENCH")/silt-test-s3}
POSTGRES_BIN=${SILT_POSTGRES_BIN:-/usr/lib/postgresql/15/bin}
EXPORTER=$(command -v prometheus-node-exporter || true)
STOCK_PORT=5433 S3_PORT=9000 EXPORTER_PORT=9100

fail() {
  echo "$*" >&2
  exit 2
}

declare -A option=([data]=/var/tmp/silt-bench [object-latency]=20ms [object-tail]=0s [network-device]='.*')
while [[ ${1:-} == --* ]]; do
  [[ ${1#--} =~ ^(control|acceptors|pageservers|compute|objects|secrets|data|logs|object-latency|object-tail|network-device|stock-processors|one-machine)$ ]] ||
    fail "There is no option $1. The top of this file lists them."
  option[${1#--}]=${2:?$1 needs a value}
  shift 2
done
case ${LAYOUT:-separate} in
together) option[pageservers]=${option[compute]:-} ;;
separate) ;;
*) fail "LAYOUT is separate or together, not $LAYOUT." ;;
esac
for name in control acceptors compute pageservers objects secrets; do
  [ -n "${option[$name]:-}" ] || fail "--$name is missing. The top of this file explains it."
done
secrets=$(realpath -m "${option[secrets]}") data=$(realpath -m "${option[data]}")
logs=${option[logs]:-$data/logs} stock_host=${option[compute]%%,*}

# The hosts of the named options, one to a line.
hosts() { for name; do tr , '\n' <<<"${option[$name]}"; done | sort -uV; }
# Fills in each of those hosts for the @ in a pattern, and joins the results with commas.
each() { hosts "${@:2}" | while read -r host; do echo "${1//@/$host}"; done | paste -sd,; }
has_role() { [[ ,${option[$1]}, == *,$self,* ]]; }

# Or stock Postgres would slow the forks that it is compared with. With standbys, the two take turns anyway.
# Confines this script, and so all that it starts, and leaves in `on_stock_processors` the way out.
set_processors_aside() {
  local all count
  on_stock_processors=()
  [[ -z ${STANDBYS:-} && ($1 == "$stock_host" || -n ${option[one-machine]:-}) ]] || return 0
  mapfile -t all < <(taskset -cp $$ | cut -d: -f2 | tr , '\n' | while IFS=' -' read -r first last; do seq "$first" "${last:-$first}"; done)
  count=${option[stock-processors]:-$((${#all[@]} / 5))}
  ((count > 0)) || return 0
  ((count < ${#all[@]})) || fail "--stock-processors leaves none of ${#all[@]} for Silt."
  local IFS=,
  on_stock_processors=(taskset -c "${all[*]: -count}")
  taskset -cp "${all[*]:0:${#all[@]}-count}" $$ >/dev/null
}

# A drain would only delay `stop`, which ends the whole cluster.
launch() {
  SILT_DRAIN_TIMEOUT=${SILT_DRAIN_TIMEOUT:-0s} setsid "${@:2}" >>"$logs/$1.log" 2>&1 </dev/null &
  echo $! >>"$data/processes"
}

serve() {
  local role=$1 port=$2
  launch "$role" "$SILT" serve "$role" --name "$role-${self%%.*}" --dir "$data/$role" \
    --secrets "$secrets" --advertise "$self" --zone "${SILT_ZONE:-$self}" --controllers "$(each @:7400 control)" \
    --object-store s3://silt/bench --listen "0.0.0.0:$port" \
    --monitor-listen "0.0.0.0:$((port + 90))" "${@:3}"
}

make_secrets() {
  "$SILT" secrets init "$secrets" --host "$(each @ control acceptors pageservers compute)"
  mapfile -t members < <(hosts control)
  "$here/../deploy/etcd-certificates.sh" "$secrets/etcd" "${members[@]}"
  (umask 077 && openssl rand -hex 16 >"$secrets/stock.password")
}

start_control() {
  local tls=$secrets/etcd
  launch etcd env $(sed -n "/^ETCD/ { s|/etc/silt/etcd|$tls|; p }" "$here/../deploy/etcd.env") \
    ETCD_NAME="$self" ETCD_DATA_DIR="$data/etcd" \
    ETCD_INITIAL_CLUSTER="$(each @=https://@:2380 control)" \
    ETCD_ADVERTISE_CLIENT_URLS="https://$self:2379" \
    ETCD_INITIAL_ADVERTISE_PEER_URLS="https://$self:2380" etcd
  until etcdctl --endpoints "$(each https://@:2379 control)" --cacert "$tls/ca.pem" \
    --cert "$tls/client.pem" --key "$tls/client-key.pem" endpoint health &>/dev/null; do
    sleep 1
  done
  serve controller 7400 --http-listen 0.0.0.0:7480 \
    --etcd "$(each https://@:2379 control)" --etcd-tls-dir "$tls"
}

start_stock() {
  local as_postgres=(setpriv --reuid postgres --regid postgres --init-groups env -C "$data/stock")
  install -d -o postgres "$data/stock" "$data/stock/memory"
  local server=("${as_postgres[@]}" "$POSTGRES_BIN/postgres" -D data -h '*' -p "$STOCK_PORT" -k ''
    -c shared_buffers=2GB -c min_wal_size=1GB -c full_page_writes=off -c log_checkpoints=off)
  if [ "$self" != "$stock_host" ]; then
    until PGPASSWORD=$(<"$secrets/stock.password") "${as_postgres[@]}" "$POSTGRES_BIN/pg_basebackup" \
      -h "$stock_host" -p $STOCK_PORT -U postgres -D data -R -c fast 2>"$logs/stock.log"; do
      ((SECONDS < 120)) || fail "$(<"$logs/stock.log")"
      sleep 1
    done
    launch stock "${server[@]}"
    return
  fi
  install -o postgres -m 600 "$secrets/stock.password" "$data/stock/password"
  "${as_postgres[@]}" "$POSTGRES_BIN/initdb" data --pwfile=password --auth=md5 --no-sync \
    --encoding=UTF8 --locale=C.UTF-8 >"$logs/stock.log"
  echo 'host all,replication postgres all md5' >>"$data/stock/data/pg_hba.conf"
  if [ -n "${STANDBYS:-}" ]; then
    launch stock "${server[@]}" -c max_wal_size=16GB -c 'synchronous_standby_names=any 1 (*)'
    return
  fi
  # Each run's copy is made in memory. Only this server sees the mount, which ends with it.
  # The working directory stays under the mount, so tar brings the tablespace up from there.
  local memory=$data/stock/memory
  "${as_postgres[@]}" "$POSTGRES_BIN/postgres" --single -D data postgres >>"$logs/stock.log" 2>&1 \
    <<<"create tablespace memory location '${memory//\'/\'\'}'"
  launch stock "${on_stock_processors[@]}" unshare --mount sh -c \
    'cd "$0" && mount -t tmpfs stock "$0" && tar c . | tar x -C "$0" && exec "$@"' "$memory" \
    "${server[@]}" -c autovacuum=off -c max_connections=600
}

start() {
  self=${1:?start needs the name of this machine}
  [ ! -e "$data/processes" ] || fail "$data is in use: stop first."
  set_processors_aside "$self"
  mkdir -p "$data" "$logs"
  touch "$data/processes"
  ulimit -n "$(ulimit -Hn)"
  export AWS_ENDPOINT=http://${option[objects]}:$S3_PORT AWS_ALLOW_HTTP=true
  export AWS_ACCESS_KEY_ID=silt-test AWS_SECRET_ACCESS_KEY=silt-test
  [ -z "$EXPORTER" ] || launch exporter "$EXPORTER" --web.listen-address ":$EXPORTER_PORT" \
    --web.disable-exporter-metrics --collector.disable-defaults --collector.cpu \
    --collector.netdev --collector.netdev.device-exclude '' \
    --collector.netdev.device-include "^${option[network-device]}\$"
  ! has_role objects || launch s3 "$TEST_S3" "$data/objects" --listen 0.0.0.0:$S3_PORT \
    --latency "${option[object-latency]}" --tail "${option[object-tail]}"
  ! has_role control || start_control
  ! has_role acceptors || serve acceptor 7401
  ! has_role pageservers || serve pageserver 7402
  ! has_role compute || serve compute 7403
  ! has_role compute || serve gateway 7404 --postgres-listen 0.0.0.0:5432
  option[stock]=$stock_host${STANDBYS:+,$(cut -d, -f1,2 <<<"${option[acceptors]}")}
  ! has_role stock || start_stock
}

stop() {
  [ -e "$data/processes" ] || return 0
  for process in $(tac "$data/processes"); do
    kill "$process" 2>/dev/null || continue
    timeout 10 tail --pid "$process" -f -s 0.1 /dev/null || kill -KILL "$process" || true
  done
  rm -rf "$data"/{processes,objects,etcd,controller,acceptor,pageserver,compute,gateway,stock}
}

join_as_client() {
  local urls=("$(each https://@:7490 control)" "$(each https://@:7491 acceptors)"
    "$(each https://@:7492 pageservers)" "$(each https://@:7493,https://@:7494 compute)")
  local nodes
  set_processors_aside ''
  nodes=$(IFS=, && tr , '\n' <<<"${urls[*]}" | wc -l)
  urls+=("$(each http://@:$S3_PORT objects)")
  [ -z "$EXPORTER" ] ||
    urls+=("$(each http://@:$EXPORTER_PORT control acceptors pageservers compute objects)")
  SILT_URL=$(each https://@:7480 control) SILT_TOKEN=$(<"$secrets/operator.token")
  SILT_MONITOR_URLS=$(IFS=, && echo "${urls[*]}")
  SILT_STOCK_URL=postgres://postgres:$(<"$secrets/stock.password")@$stock_host:$STOCK_PORT/postgres
  export SILT_URL SILT_TOKEN SILT_MONITOR_URLS SILT_STOCK_URL
  [ -z "${STANDBYS:-}" ] || export SILT_REPLICATED_URL=$SILT_STOCK_URL
  export SILT_STOCK_TABLESPACE=memory SILT_CA_FILE=$secrets/authority.pem SILT_SECRETS=$secrets

  up() { "$SILT" --json status | jq '[.nodes[] | select(.state == "up")] | length'; }
  until [ "$(up)" = "$nodes" ]; do
    ((SECONDS < 120)) || fail "Not all of the $nodes nodes are up."
    sleep 1
  done
}

run() {
  join_as_client
  SILT=$SILT exec "$@"
}

bench() {
  local report status=0
  join_as_client
  # A benchmark that fails is a result too, so its report is printed first.
  report=$("$BENCH" --json bench "$@") || status=$?
  jq --compact-output --arg commit "${COMMIT:-unknown}" --arg command "$*" --argjson status $status \
    --arg machine "$(hosts control acceptors pageservers compute objects | wc -l) machines" \
    '{$commit, $command, $machine, $status, report: .}' <<<"${report:-null}"
  return $status
}

case ${1:-} in
secrets) make_secrets ;;
start | stop | bench | run) "$@" ;;
*) fail "Give one of the commands at the top of this file." ;;
esac
