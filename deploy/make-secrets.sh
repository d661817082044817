#!/usr/bin/env bash
# Makes all the secrets of a cluster with etcd, unless DIRECTORY has them, and sorts them into a
# folder for each role. The folder `users` has the operator's token and the authority to trust.
# Usage: make-secrets.sh DIRECTORY HOST_FOR_USERS[,HOST...] ETCD_HOST...
set -euo pipefail
umask 077
scripts=$(dirname "$(realpath "$0")")
mkdir -p "$1" && cd "$1"
hosts=$2
shift 2

[ -d all ] || silt secrets init all --host "$hosts" >/dev/null
if [ ! -d all-etcd ]; then
  rm -rf draft
  "$scripts/etcd-certificates.sh" draft "$@"
  mv draft all-etcd
fi
give() { mkdir -p "$1" && install --compare -m 600 -t "$@"; }
for role in controller acceptor pageserver compute gateway; do give $role all/$role.toml; done
give controller all-etcd/{ca,client,client-key}.pem
give etcd all-etcd/{ca,member,member-key}.pem
give users all/{authority.pem,operator.token,monitor.token}
sync --file-system .
