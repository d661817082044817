# The Kubernetes manifests, as far as Podman can run them.
load_image
# Podman makes no pod without cgroups, so it is crun that must ignore them.
sed -i /^cgroups/d containers.conf
printf "%s\n" "#!/bin/sh" 'exec crun --cgroup-manager=disabled "$@"' >crun && chmod +x crun
printf "%s\n" "[engine.runtimes]" "crun = [\"$PWD/crun\"]" >>containers.conf
podman network create cluster
python3 "$TESTS/pods.py" deploy/kubernetes secrets | while read -r pod aliases; do
  podman kube play --network "cluster:$aliases" "$pod.yaml"
done

# The client is outside, so it gets the services' names from a file.
address_of() { podman inspect --format '{{.NetworkSettings.Networks.cluster.IPAddress}}' "$1"; }
printf '%s\n' "$(address_of controller-1-controller) silt-api.silt" \
  "$(address_of gateway-0-gateway) silt-postgres.silt" >hosts
mount --bind hosts /etc/hosts
export SILT_URL=https://silt-api.silt:7480 SILT_CA_FILE=secrets/users/authority.pem
export SILT_TOKEN=$(cat secrets/users/operator.token)
silt status --wait
write_while_killing etcd-0-etcd controller-0-controller acceptor-1-acceptor pageserver-0-pageserver compute-0-compute
