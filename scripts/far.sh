#!/usr/bin/env bash
# Turns this machine into several that are a real round trip apart. Run it as root.
#
#   far.sh [OPTION…] bench ARGUMENT…   starts a cluster, runs `silt bench ARGUMENT…` on its host
#                                      `client`, prints the report and takes everything down
#   far.sh [OPTION…] cluster           starts the same cluster and leaves it up
#   far.sh [OPTION…] up HOST[:MS]…     only makes hosts; MS is the round trip to that one
#   far.sh run HOST COMMAND…           runs a command on a host, where the others' names resolve
#   far.sh check HOST HOST             measures the round trip and the throughput between two
#   far.sh strike HOW:WHAT             causes a fault in the cluster, and prints the hosts that it hit
#   far.sh mend                        restarts, thaws and reconnects all that was hit
#   far.sh faults                      lists the usual faults, for `bench failover --faults`
#   far.sh down                        ends every process on the hosts, and deletes all but the logs
#
#   --round-trip MS         between any two hosts [1.5]
#   --object-round-trip MS  to the cluster's object storage [20]
#   --object-tail MS        one request to it in fifty is slower still, by this much on average [0]
#   --gbit N                what each host can send, in gigabits a second [10]
#   --mtu BYTES             [9000]
#   --own-disks true        each host gets a file system of its own, as `slow-disk` needs [only for
#                           a benchmark that names that fault]
#
# The cluster's hosts are control1-3, acceptor1-3, pages1-3, compute1-3, objects and client. They are
# network namespaces with no route out, and share this machine's processors, memory, disk and clock.
# With LAYOUT=together there are no pages1-3, and each of compute1-3 also runs a page server.
# HOW is kill, freeze, cut, slow or slow-disk. The last three hit a whole host: it loses every packet,
# its round trips take 100 ms longer, or each write to its disk waits up to 200 ms. WHAT is
# acceptor, pageserver, controller, compute, gateway, etcd-leader, s3, or zone: the hosts with the
# number of etcd's leader. A frozen zone is also cut off.
# FAR_DIR holds their files [/var/tmp/silt-far]; give each network that runs at once its own.
# The cluster is bench-cluster.sh's, so SILT, BENCH and the SILT_* settings are passed on to that.
set -euo pipefail

self=$(realpath "$0")
dir=$(realpath -m "${FAR_DIR:-/var/tmp/silt-far}")
BENCH_CLUSTER=${BENCH_CLUSTER:-$(dirname "$self")/bench-cluster.sh}
KINDS=(control acceptor pages compute) PAGES=pages
[ "${LAYOUT:-}" != together ] || KINDS=(control acceptor compute) PAGES=compute
NODES=()
for kind in "${KINDS[@]}"; do NODES+=("$kind"{1..3}); done

fail() {
  echo "$*" >&2
  exit 2
}

declare -A option=([round-trip]=1.5 [object-round-trip]=20 [object-tail]=0 [gbit]=10 [mtu]=9000 [own-disks]=false)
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
  rm -rf "$dir"/{ready,net,struck,data,secrets}
  mkdir "$dir/net" "$dir/struck"
  head -c $# /dev/zero >"$dir/links"
  cc -O2 -Wall -pthread -o "$dir/far" "${self%.sh}.c"
  local host round_trips=() process descriptors number=0
  for host; do
    [[ $host == *:* ]] || host+=:${option[round-trip]}
    round_trips+=("$(awk -v ms="${host#*:}" 'BEGIN { printf "%d", ms * 1000 }')")
  done
  # This returns when the forwarder closes its output.
  setsid -f "$dir/far" "${option[mtu]}" "${option[gbit]}" "${round_trips[@]}" \
    <"$dir/links" 2>"$dir/logs/far.log" | cat >"$dir/ready"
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

# The processes on one host or on all, but for the forwarder.
inhabitants() {
  local forwarder process net
  read -r forwarder _ <"$dir/ready"
  for process in /proc/[0-9]*; do
    for net in "$dir"/net/${1:-*}; do
      if [[ $process/ns/net -ef $net && $process != /proc/$forwarder ]]; then
        echo "${process#/proc/}"
      fi
    done
  done
}

# A file system can be slowed without its machine's other users noticing only if it is the host's own.
make_disk() {
  mkdir -p "$dir/data/$1"
  truncate -s 32G "$dir/data/$1.disk"
  mkfs.ext4 -q -E lazy_itable_init,lazy_journal_init -J size=64 "$dir/data/$1.disk"
  mount -o loop,noinit_itable "$dir/data/$1.disk" "$dir/data/$1"
}

# Holds a host's writes back in bursts, until `quicken_disks`.
slow_disk() {
  mountpoint -q "$dir/data/$1" || fail "$1 has no disk of its own: start the cluster with --own-disks true."
  touch "$dir/struck/slow-disk-$1"
  setsid -f flock --shared "$dir/links" sh -c \
    'while [ -e "$0" ] && fsfreeze --freeze "$1"; do sleep 0.2; fsfreeze --unfreeze "$1"; sleep 0.01; done' \
    "$dir/struck/slow-disk-$1" "$dir/data/$1" >>"$dir/logs/far.log" 2>&1 </dev/null
}

quicken_disks() {
  rm -f "$dir"/struck/slow-disk-*
  [ ! -e "$dir/links" ] || flock "$dir/links" true
}

down() {
  local disk
  quicken_disks
  if is_up; then
    local signal
    for signal in TERM 0 0 0 KILL; do
      inhabitants | xargs -r kill -$signal 2>/dev/null || true
      [ -n "$(inhabitants)" ] || break
      sleep 1
    done
    kill "$(cut -d' ' -f1 "$dir/ready")"
  fi
  for disk in "$dir"/data/*.disk; do
    ! mountpoint -q "${disk%.disk}" || umount --lazy "${disk%.disk}"
  done
  rm -rf "$dir"/{ready,net,struck,links,hosts,far,data,secrets}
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
    --data "$dir/data/$1" --logs "$dir/logs/$1" --network-device far0 --one-machine true \
    --object-latency 0s --object-tail "${option[object-tail]}ms" "${@:2}"
}

cluster() {
  up "${NODES[@]}" "objects:${option[object-round-trip]}" client
  trap down EXIT
  rm -rf "$dir"/logs/*/
  on client secrets >"$dir/logs/secrets.log" 2>&1 || fail "$(<"$dir/logs/secrets.log")"
  local host starts=()
  [ "${option[own-disks]}" != true ] || for host in "${NODES[@]}"; do make_disk "$host"; done
  for host in objects "${NODES[@]}"; do
    on "$host" start "$host" >&2 &
    starts+=($!)
  done
  for host in "${starts[@]}"; do wait "$host"; done
}

etcd_leader() {
  local tls=$dir/secrets/etcd
  run client etcdctl --endpoints https://control1:2379,https://control2:2379,https://control3:2379 \
    --cacert "$tls/ca.pem" --cert "$tls/client.pem" --key "$tls/client-key.pem" endpoint status |
    awk -F', ' '$5 == "true" { gsub(/.*control|:2379/, "", $1); print $1; exit }'
}

set_link() {
  local number
  number=$(awk -v host="$1" '$2 == host { sub(/.*\./, "", $1); print $1 }' "$dir/hosts")
  printf %s "$2" | dd of="$dir/links" bs=1 seek=$((number - 1)) conv=notrunc status=none
}

strike() {
  local how=${1%%:*} what=${1#*:} leader hosts program=" serve ${1#*:} " host process victims=()
  is_up || fail "No cluster is up in $dir."
  [[ $how =~ ^(kill|freeze|cut|slow|slow-disk)$ ]] || fail "There is no fault $1. The top of this file lists them."
  leader=$(etcd_leader)
  [ -n "$leader" ] || fail "etcd has no leader."
  case $what in
  acceptor) hosts=(acceptor2) ;;
  pageserver) hosts=("${PAGES}2") ;;
  controller) hosts=("control$((leader == 1 ? 2 : 1))") ;;
  compute | gateway) hosts=(compute2) ;;
  etcd-leader) hosts=("control$leader") program='^etcd ' ;;
  s3) hosts=(objects) program='test-s3 ' ;;
  zone) hosts=("${KINDS[@]/%/$leader}") program='^etcd | serve ' ;;
  *) fail "There is no fault $1. The top of this file lists them." ;;
  esac
  for host in "${hosts[@]}"; do
    for process in $(inhabitants "$host"); do
      [[ $(tr '\0' ' ' 2>/dev/null <"/proc/$process/cmdline") =~ $program ]] || continue
      victims+=("$process")
      # What `mend` needs to start it again.
      [ "$how" != kill ] || {
        printf '%s\0' "$host" "$(readlink "/proc/$process/fd/2")"
        cat "/proc/$process"/{environ,cmdline}
      } >"$dir/struck/killed-$process"
    done
  done
  if [[ $how =~ ^(cut|slow)$ || $1 == freeze:zone ]]; then
    for host in "${hosts[@]}"; do set_link "$host" "$([ "$how" = slow ] && echo s || echo c)"; done
  fi
  case $how in
  kill) kill -KILL "${victims[@]}" ;;
  freeze) kill -STOP "${victims[@]}" && echo "${victims[@]}" >>"$dir/struck/frozen" ;;
  slow-disk) for host in "${hosts[@]}"; do slow_disk "$host"; done ;;
  esac
  echo "${hosts[@]}"
}

mend() {
  local file saved
  is_up || fail "No cluster is up in $dir."
  quicken_disks
  dd if=/dev/zero of="$dir/links" bs="$(stat -c %s "$dir/links")" count=1 conv=notrunc status=none
  [ ! -e "$dir/struck/frozen" ] || xargs kill -CONT <"$dir/struck/frozen"
  ulimit -n "$(ulimit -Hn)"
  for file in "$dir"/struck/killed-*; do
    [ -e "$file" ] || continue
    mapfile -d '' saved <"$file"
    run "${saved[0]}" setsid -f env -i "${saved[@]:2}" >>"${saved[1]}" 2>&1 </dev/null
  done
  rm -f "$dir"/struck/*
}

# A gateway shares its host with a compute host, so cutting off one cuts off both.
faults() {
  echo {kill,freeze,cut}:{acceptor,pageserver,controller,compute,etcd-leader,zone,s3} \
    {kill,freeze}:gateway slow:zone slow-disk:{acceptor,pageserver,compute,etcd-leader} | tr ' ' ,
}

export SILT_FAULT_SCRIPT=$self FAR_DIR=$dir
[[ ! ${*:1:2} =~ ^bench\ (commit|primaries)$ ]] || export STANDBYS=1
[[ $* != bench*slow-disk:* ]] || option[own-disks]=true
case ${1:-} in
up | run | check | strike | mend | faults | down) "$@" ;;
cluster) cluster; trap - EXIT ;;
bench) cluster; on client "$@" ;;
*) fail "Give one of the commands at the top of this file." ;;
esac
