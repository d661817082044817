# The image as a CI service: only variables are given, and the job is another container.
load_image
podman network create job
# Like Docker's profile, and unlike Podman's own, this one allows no new namespaces.
jq '.syscalls[].names -= ["unshare", "mount", "pivot_root"]' /usr/share/containers/seccomp.json >seccomp.json
podman run --detach --name silt --network job --read-only --cap-drop all --security-opt no-new-privileges \
  --security-opt seccomp=seccomp.json \
  --env SILT_OPERATOR_TOKEN=only-for-this-job --env SILT_GATEWAY_ADDRESS=silt:5432 silt
job() {
  podman run --rm --network job --env SILT_URL=http://silt:7480 --env "SILT_TOKEN=${TOKEN:-only-for-this-job}" \
    silt bash -euc "$1"
}
job 'silt status --wait && silt tenant create shop
  silt psql shop/main -c "create table orders as select generate_series(1, 1000)"'
podman exec silt silt status | grep -E 'confines computes by (Landlock|seccomp)'
if TOKEN=only-for-this-joc job 'silt tenant list'; then exit 1; fi

# A node that dies comes back, and so does the container.
count() {
  podman exec silt silt status --wait >&2
  job 'silt run shop/main -- psql -Atc "select count(*) from orders"'
}
podman exec silt bash -c 'pid=$(head -n 1 run/gateway-1.pid); kill -KILL $pid; tail --pid $pid -f /dev/null'
[ "$(count)" = 1000 ]
podman kill silt && eventually podman start silt
[ "$(count)" = 1000 ]

# Where no compute can start, the container ends and says why.
if podman run --rm --timeout 120 --env SILT_POSTGRES_SETTINGS=work_mem=lots silt 2>complaint; then exit 1; fi
grep work_mem complaint
