#!/usr/bin/env bash
# Turns this machine into several that are a real round trip apart. Run it as root.
#
#   far.sh [OPTION…] bench ARGUMENT…   starts a cluster on 14 hosts, runs `silt bench ARGUMENT…` on
#                                      the last, prints the report and takes everything down
#   far.sh [OPTION…] cluster           starts the same cluster and leaves it up
#   far.sh [OPTION…] up HOST[:MS]…     only makes hosts; MS is the round trip to that one
#   far.sh run HOST COMMAND…           runs a command on a host, where the others' names resolve
#   far.sh check HOST HOST             measures the round trip and the throughput between two
#   far.sh down                        ends every process on the hosts, and deletes all but the logs
#
#   --round-trip MS         between any two hosts [1.5]
#   --object-round-trip MS  to the cluster's object storage [20]
#   --object-tail MS        one request to it in fifty is slower still, by this much on average [0]
#   --gbit N                what each host can send, in gigabits a second [10]
#   --mtu BYTES             [9000]
#
# The cluster's hosts are control1-3, acceptor1-3, pages1-3, compute1-3, objects and client. They are
# network namespaces with no route out, and share this machine's processors, memory, disk and clock.
# FAR_DIR holds their files [/var/tmp/silt-far]; give each network that runs at once its own.
# The cluster is bench-cluster.sh's, so SILT, BENCH and the SILT_* settings are passed on to that.
set -euo pipefail

self=$(realpath "$0")
dir=$(realpath -m "${FAR_DIR:-/var/tmp/silt-far}")
BENCH_CLUSTER=${BENCH_CLUSTER:-$(dirname "$self")/bench-cluster.sh}
NODES=(control{1..3} acceptor{1..3} pages{1..3} compute{1..3})

fail() {
  echo "$*" >&2
  exit 2
}

declare -A option=([round-trip]=1.5 [object-round-trip]=20 [object-tail]=0 [gbit]=10 [mtu]=9000)
while [[ ${1:-} == --* ]]; do
  [[ -v option[${1#--}] ]] || fail "There is no option $1. The top of this file lists them."
  option[${1#--}]=${2:?$1 needs a value}
  shift 2
done

# A process id may have been reused, so the program is checked too.
is_up() { [ -s "$dir/ready" ] && [ "/proc/$(cut -d' ' -f1 "$dir/ready")/exe" -ef "$dir/far" ]; }

up() {
  (($#)) || fail "up needs the names of some hosts."
  ! is_up || fail "$dir is in use: take it down first."
  mkdir -p "$dir/logs"
  rm -rf "$dir"/{ready,net,data,secrets}
  mkdir "$dir/net"
  cc -O2 -Wall -pthread -o "$dir/far" "${self%.sh}.c"
  local host round_trips=() process descriptors number=0
  for host; do
    [[ $host == *:* ]] || host+=:${option[round-trip]}
    round_trips+=("$(awk -v ms="${host#*:}" 'BEGIN { printf "%d", ms * 1000 }')")
  done
  # This returns when the forwarder closes its output.
  setsid -f "$dir/far" "${option[mtu]}" "${option[gbit]}" "${round_trips[@]}" \
    </dev/null 2>"$dir/logs/far.log" | cat >"$dir/ready"
  is_up || fail "$(<"$dir/logs/far.log")"
  read -r process descriptors <"$dir/ready"
  read -ra descriptors <<<"$descriptors"
  echo '127.0.0.1 localhost' >"$dir/hosts"
  for host in "${@%:*}"; do
    ln -s "/proc/$process/fd/${descriptors[number]}" "$dir/net/$host"
    echo "10.200.0.$((++number)) $host" >>"$dir/hosts"
  done
}

# The hosts file is mounted only for this command and its children.
run() {
  is_up && [ -L "$dir/net/${1:-}" ] || fail "No host named '${1:-}' is up in $dir."
  nsenter --net="$dir/net/$1" unshare --mount --uts \
    sh -c 'mount --bind "$0" /etc/hosts && hostname "$1" && shift && exec "$@"' "$dir/hosts" "$@"
}

# The processes in this network's namespaces, but for the forwarder.
inhabitants() {
  local forwarder process net
  read -r forwarder _ <"$dir/ready"
  for process in /proc/[0-9]*; do
    for net in "$dir"/net/*; do
      if [[ $process/ns/net -ef $net && $process != /proc/$forwarder ]]; then
        echo "${process#/proc/}"
      fi
    done
  done
}

down() {
  if is_up; then
    local signal
    for signal in TERM 0 0 0 KILL; do
      inhabitants | xargs -r kill -$signal 2>/dev/null || true
      [ -n "$(inhabitants)" ] || break
      sleep 1
    done
    kill "$(cut -d' ' -f1 "$dir/ready")"
  fi
  rm -rf "$dir"/{ready,net,hosts,far,data,secrets}
}

check() {
  (($# == 2)) || fail "check needs two hosts."
  local program='
import socket, sys, time
def connected(it):
    it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return it
PINGS, SECONDS, buffer = 500, 2, bytearray(1 << 20)
if len(sys.argv) == 1:
    server = socket.create_server(("", 7999))
    server.settimeout(10)
    peer = connected(server.accept()[0])
    for _ in range(PINGS):
        peer.send(peer.recv(1))
    while peer.recv_into(buffer):
        pass
    sys.exit()
time.sleep(0.5)
peer, times, sent = connected(socket.create_connection((sys.argv[1], 7999))), [], 0
for _ in range(PINGS):
    began = time.monotonic()
    peer.send(b"?"), peer.recv(1)
    times.append(1000 * (time.monotonic() - began))
times.sort()
began = time.monotonic()
while time.monotonic() - began < SECONDS:
    sent += peer.send(buffer)
print(f"round trip {times[PINGS // 2]:.2f} ms, p99 {times[PINGS * 99 // 100]:.2f} ms;",
      f"one stream {sent * 8e-9 / (time.monotonic() - began):.1f} Gbit/s")'
  run "$2" python3 -c "$program" &
  run "$1" python3 -c "$program" "$2"
  wait $!
}

on() {
  run "$1" "$BENCH_CLUSTER" --control control1,control2,control3 \
    --acceptors acceptor1,acceptor2,acceptor3 --pageservers pages1,pages2,pages3 \
    --compute compute1,compute2,compute3 --objects objects --secrets "$dir/secrets" \
    --data "$dir/data/$1" --logs "$dir/logs/$1" --network-device far0 \
    --object-latency 0s --object-tail "${option[object-tail]}ms" "${@:2}"
}

cluster() {
  up "${NODES[@]}" "objects:${option[object-round-trip]}" client
  trap down EXIT
  rm -rf "$dir"/logs/*/
  on client secrets >"$dir/logs/secrets.log" 2>&1 || fail "$(<"$dir/logs/secrets.log")"
  local host starts=()
  for host in objects "${NODES[@]}"; do
    on "$host" start "$host" >&2 &
    starts+=($!)
  done
  for host in "${starts[@]}"; do wait "$host"; done
}

[ "${*:1:2}" != "bench commit" ] || export STANDBYS=1
case ${1:-} in
up | run | check | down) "$@" ;;
cluster) cluster; trap - EXIT ;;
bench) cluster; on client "$@" ;;
*) fail "Give one of the commands at the top of this file." ;;
esac
