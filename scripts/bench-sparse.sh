#!/usr/bin/env bash
# Runs `silt bench large --sparse` on a cluster of this machine, with S3 20 ms away.
#
#   bench-sparse.sh DIRECTORY ARGUMENT…   for example: /dev/shm/sparse --size 2TB
#
# DIRECTORY keeps the cluster and the tenant, so only the first run waits for the import. It needs
# 3 GiB for that import's source, and about 70 GB for 2 TB. SILT names the program, beside which
# `silt-test-s3` must be [target/release/silt]. The cluster gets the other SILT_* settings.
set -euo pipefail

(($#)) || { echo "Name a directory. The top of this file has an example." >&2; exit 2; }
dir=$(realpath -m "$1")
silt=$(realpath "${SILT:-$(dirname "$0")/../target/release/silt}")
listen=127.0.0.1:${S3_PORT:-9000}
mkdir -p "$dir/s3"
export SILT_DIR=$dir/cluster SILT_STOCK_DIR=$dir SILT_OBJECT_STORE=s3://objects
export AWS_ENDPOINT=http://$listen AWS_ALLOW_HTTP=true AWS_ACCESS_KEY_ID=silt-test AWS_SECRET_ACCESS_KEY=silt-test

"$(dirname "$silt")/silt-test-s3" "$dir/s3" --listen "$listen" --latency 20ms >/dev/null &
s3=$!
trap '"$silt" down >/dev/null; kill "$s3"' EXIT
"$silt" up --detach --pageservers "${PAGESERVERS:-2}" >/dev/null
"$silt" bench large --sparse --keep sparse "${@:2}"
