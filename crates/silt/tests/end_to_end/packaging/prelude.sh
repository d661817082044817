# Gives Podman storage, settings and a network that last as long as the caller's namespaces.
ip link set lo up
mkdir -p /var/lib/containers target
for directory in /run /var/lib/containers /var/tmp; do mount -t tmpfs tmpfs $directory; done
# The containers stay in the caller's cgroups, and leave none behind.
mount -t tmpfs tmpfs /sys/fs/cgroup
export CONTAINERS_CONF=$PWD/containers.conf PATH=$PACKAGES/unpacked/usr/bin:/usr/bin:/usr/sbin
cat >containers.conf <<CONF
[containers]
cgroups = "disabled"
default_capabilities = []
default_ulimits = []
log_driver = "k8s-file"
[network]
network_backend = "netavark"
network_config_dir = "/run/networks"
[engine]
cgroup_manager = "cgroupfs"
events_logger = "none"
lock_type = "file"
runtime = "crun"
CONF
ln -s "$PACKAGES" target/package
ln -s "$DEPLOY" deploy

show_logs() {
  for name in $(podman ps --all --format '{{.Names}}'); do echo "--- $name" && podman logs --tail 8 "$name"; done >&2
}
trap '[ $? = 0 ] || show_logs' EXIT

load_image() { podman load --quiet --input target/package/silt-image.tar; }

# Repeats a command until it succeeds, for two minutes.
eventually() {
  local deadline=$((SECONDS + 120))
  until "$@"; do [ $SECONDS -lt $deadline ] && sleep 0.2; done
}

# Kills these containers while a client commits, and starts them again. Every acknowledged row must
# then be in a fork, and every node up.
write_while_killing() {
  silt tenant create shop
  local url number=0
  url=$(silt url shop/main)
  psql "$url" -c 'create table log (number int)'
  touch acknowledged
  until [ -e enough ]; do
    number=$((number + 1))
    if PGCONNECT_TIMEOUT=10 psql -q "$url" -c "insert into log values ($number)"; then echo $number; fi
  done >>acknowledged &
  has_more_than() { [ "$(wc -l <acknowledged)" -gt "$1" ]; }
  all_are_up() { silt --json status | jq --exit-status 'all(.nodes[]; .state == "up")' >/dev/null; }
  eventually has_more_than 10
  podman kill "$@"
  eventually podman start "$@"
  eventually has_more_than $(($(wc -l <acknowledged) + 10))
  touch enough && wait $!
  eventually all_are_up
  silt run shop/main -- psql -Atc 'table log' | sort >stored
  sort acknowledged | comm -23 - stored >lost
  [ ! -s lost ] || { echo "lost rows: $(cat lost)" >&2 && false; }
}
