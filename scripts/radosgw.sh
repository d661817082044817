#!/usr/bin/env bash
# Runs a command beside a throw-away Ceph, whose radosgw is a real implementation of S3:
#
#   scripts/radosgw.sh make test-distributed    # which is what `make test-radosgw` does
#   scripts/radosgw.sh bash                     # a shell, to try a cluster on it
#
# The command finds the server's URL in TEST_S3_URL. It has an empty bucket `silt`, and both keys are
# `silt-test`. Ceph has one monitor and one disk, a sparse file, and listens only on loopback. It
# needs Debian's radosgw, ceph-mon and ceph-osd, which `scripts/setup.sh --radosgw` installs.
set -euo pipefail

[ $# -gt 0 ] || { echo "Give a command to run. The top of this file explains it." >&2 && exit 2; }
# An address of its own, so that several can run at once.
address=127.$((RANDOM % 200 + 20)).$((RANDOM % 250)).$((RANDOM % 250 + 1))
work=$(mktemp -d -t silt-ceph.XXXXXX) cluster_id=$(</proc/sys/kernel/random/uuid) daemons=()
export CEPH_CONF=$work/ceph.conf TEST_S3_URL=http://$address:7480
KEY=silt-test BUCKET=silt

finish() {
  [ -n "${is_ready:-}" ] || tail -n 10 "$work"/*.log >&3
  exec 2>/dev/null # The shell would report each death.
  kill -KILL "${daemons[@]}" || true
  wait
  rm -rf "$work"
}
exec 3>&2
trap finish EXIT

cat >"$CEPH_CONF" <<EOF
[global]
fsid = $cluster_id
mon host = v2:$address:3300
public addr = $address
cluster addr = $address
ms bind msgr1 = false
ms mon client mode = crc
auth cluster required = none
auth service required = none
auth client required = none
run dir = $work
crash dir = $work
admin socket =
log file = $work/\$name.log
mon cluster log file = $work/cluster.log
mon data = $work/mon
mon data avail crit = 0
osd data = $work/osd
osd pool default size = 1
osd pool default pg num = 8
osd crush chooseleaf type = 0
osd memory target = 1G
bluestore block create = true
bluestore block size = 50G
rgw data = $work
rgw frontends = beast endpoint=$address:7480
# Deleted objects would otherwise keep their space for two hours.
rgw gc obj min wait = 10
rgw gc processor period = 30
EOF

daemon() {
  "$@" --foreground >>"$work/start.log" 2>&1 &
  daemons+=($!)
}

make_bucket() {
  curl --silent --show-error --fail --request PUT --noproxy '*' --aws-sigv4 aws:amz:us-east-1:s3 \
    --user "$KEY:$KEY" --retry 120 --retry-delay 1 --retry-all-errors \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$TEST_S3_URL/$BUCKET"
}

{
  mkdir "$work/osd"
  ceph-mon --id a --mkfs
  daemon ceph-mon --id a
  timeout 120 ceph osd new "$cluster_id"
  ceph-osd --id 0 --mkfs --osd-uuid "$cluster_id"
  daemon ceph-osd --id 0
  timeout 120 radosgw-admin user create --uid silt --display-name Silt \
    --access-key "$KEY" --secret-key "$KEY"
  daemon radosgw
  make_bucket
} >>"$work/start.log" 2>&1
is_ready=1
echo "radosgw serves s3://$BUCKET at $TEST_S3_URL" >&2
"$@"
