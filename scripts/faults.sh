# The faults of `silt bench failover` on separate machines. bench-cluster.sh reads this file.
#
# A machine strikes only itself, by a timetable that all have beforehand. That needs nftables, the
# unified cgroup hierarchy, --client, and a --data directory on a file system of its own.
# shellcheck shell=bash disable=SC2154

FAULT_SECONDS=${FAULT_SECONDS:-10} CALM_SECONDS=${CALM_SECONDS:-8}
# After --control, --acceptors and so on comes what is done to one of those machines.
faults() {
  local kind role
  for kind in dies frozen slow lossy disk-hangs disk-slow disk-full; do
    for role in compute acceptors pageservers control; do echo "$role $kind"; done
  done
  cat <<LIST
compute cut-from acceptors
acceptors cut-from compute
pageservers cut-from acceptors
control cut-from control acceptors pageservers compute
compute cut-from pageservers
acceptors cut-from pageservers
pageservers cut-from compute
control cut-from control
compute cut-from control
acceptors cut-from control
pageservers cut-from control
control cut-from acceptors
compute cut-from compute
pageservers cut-from objects
control cut-from compute
compute cut-from client
control cut-from client
compute cut-from-one acceptors
compute cut-from-one pageservers
compute host-frozen
all-control frozen
LIST
}

# Prints the timetable: start, length, machines, name. Machines of a role take turns, but the first
# of --control is always the one: it leads the controllers, and makes itself etcd's leader too.
timetable() {
  local at=${1:?timetable needs a start, in seconds since 1970} role rest machines
  local -A turns=()
  faults | grep -E "${2:-.}" | while read -r role rest; do
    mapfile -t machines < <(hosts "${role#all-}")
    case $role in
    all-*) at=$((at + 2 * CALM_SECONDS)) machines=("$(each @ "${role#all-}")") ;;
    control) ;;
    *) machines=("${machines[${turns[$role]:-0} % ${#machines[@]}]}") turns[$role]=$((${turns[$role]:-0} + 1)) ;;
    esac
    echo "$at $FAULT_SECONDS ${machines[0]} $role $rest"
    at=$((at + FAULT_SECONDS + CALM_SECONDS))
  done
}

now_ms() { date +%s%3N; }
sleep_until() {
  local left=$(($1 * 1000 - $(now_ms)))
  ((left <= 0)) || sleep "${left}e-3"
}

# Drops what the machines on standard input send or are sent. $1 narrows that.
drop() {
  local addresses
  addresses=$(grep -vx "$self" | xargs -n1 getent ahostsv4 | cut -d' ' -f1 | sort -u | paste -sd,)
  nft "table ip silt_fault {
    chain incoming { type filter hook input priority 0; ip saddr { $addresses } ${1:-} drop; };
    chain outgoing { type filter hook postrouting priority 0; ip daddr { $addresses } ${1:-} drop; };
  }"
}

everyone() { hosts control acceptors pageservers compute objects client; }
freeze() { echo "$1" >"$cgroup/cgroup.freeze"; }

# Repeats a stop of $1 seconds, made by $3 and ended by $4, and $2 seconds of freedom.
stutter() {
  while (($(now_ms) < end * 1000)); do
    $3 && sleep "$1" && $4 && sleep "$2"
  done
}

cause() {
  case $1 in
  dies) everyone | drop && echo 1 >"$cgroup/cgroup.kill" ;;
  frozen) freeze 1 ;;
  host-frozen) kill -STOP "$(process_of compute)" ;;
  slow) stutter 0.08 0.02 "freeze 1" "freeze 0" ;;
  lossy) everyone | drop 'numgen random mod 100 < 5' ;;
  disk-hangs) fsfreeze --freeze "$disk" ;;
  disk-slow) stutter 0.5 0.02 "fsfreeze --freeze $disk" "fsfreeze --unfreeze $disk" ;;
  disk-full)
    # Whatever is freed meanwhile is taken too.
    for ((n = 0; $(now_ms) < end * 1000; n++)); do
      fallocate --length "$(df --output=avail -B1 "$data" | tail -n1 | tr -d ' ')" "$data/filler-$n" 2>/dev/null || true
      head -c 16M /dev/zero >>"$data/filler-$n" 2>/dev/null || true
      sleep 0.2
    done
    ;;
  cut-from) hosts "${@:2}" | drop ;;
  cut-from-one) hosts "$2" | sed -n 1p | drop ;;
  *) fail "There is no fault $1." ;;
  esac
}

heal() {
  case $1 in
  dies) nft delete table ip silt_fault && start_roles ;;
  frozen) freeze 0 ;;
  host-frozen) kill -CONT "$(process_of compute)" ;;
  disk-hangs) fsfreeze --unfreeze "$disk" ;;
  disk-full) rm -f "$data"/filler-* && start_roles ;;
  lossy | cut-*) nft delete table ip silt_fault ;;
  esac
}

lead_etcd() {
  local id
  id=$(etcd_control member list | grep ", $self," | cut -d, -f1)
  etcd_control move-leader "$id" >/dev/null
}

# Does to this machine what the timetable in the file $2 says, and prints what it has done.
strike() {
  self=${1:?strike needs the name of this machine}
  local begin length machines role fault end disk
  [ -d "$cgroup" ] || fail "This machine has no unified cgroup hierarchy."
  disk=$(findmnt --noheadings --output TARGET --target "$data")
  [ "$disk" != / ] || ! grep -Eq " $self .* disk-" "$2" || fail "$data must not be on the root file system."
  [ -n "${option[client]:-}" ] || fail "--client is missing."
  while read -r begin length machines role fault; do
    [[ ,$machines, == *,$self,* ]] || continue
    end=$((begin + length))
    sleep_until $((begin - 4))
    [ "$role" != control ] || lead_etcd </dev/null || echo "etcd has another leader"
    sleep_until "$begin"
    echo "$(date +%T.%3N) begins: $role $fault"
    # shellcheck disable=SC2086
    cause $fault </dev/null
    sleep_until "$end"
    # shellcheck disable=SC2086
    heal $fault </dev/null
    echo "$(date +%T.%3N) is over: $role $fault"
  done <"${2:?strike needs a timetable}"
}
