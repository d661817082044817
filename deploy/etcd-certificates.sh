#!/usr/bin/env bash
# Makes an authority for etcd, one certificate for its members and one for Silt's controllers.
# Usage: etcd-certificates.sh NEW_DIRECTORY MEMBER_HOST...
set -euo pipefail
umask 077
mkdir "$1"
cd "$1"
shift

certify() {
  local name=$1
  shift
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 3650 \
    -subj "/CN=silt-etcd-$name" -keyout "$name-key.pem" -out "$name.pem" "$@"
}
signed=(-CA ca.pem -CAkey ca-key.pem -addext basicConstraints=critical,CA:FALSE)
hosts=$(printf 'DNS:%s,' "$@")

certify ca
certify member "${signed[@]}" -addext "subjectAltName=${hosts%,}"
certify client "${signed[@]}"
