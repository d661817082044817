#!/usr/bin/env bash
# Builds an OCI image of Silt's Debian package, as a file for `podman load` or `docker load`.
# Usage: image.sh PACKAGE.deb OUTPUT.tar [MORE_DEBIAN_PACKAGES...]
#
# The image holds the files of Debian packages that are installed on this machine, so it needs no
# registry, no container engine and no root, and has the very Postgres that the tests ran.
set -euo pipefail
umask 022
package=$1 output=$2
shift 2
version=$(dpkg-deb --field "$package" Version)
user=10001
built=usr/local/lib/silt/postgresql
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/root

is_installed() { [ "$(dpkg-query --show --showformat='${db:Status-Status}' "$1" 2>/dev/null)" = installed ]; }

# Every installed version of Postgres, each with the extensions that are packaged for it.
postgres=$(dpkg-query --show --showformat='${db:Status-Status} ${Package}\n' 'postgresql-[0-9]*' |
  sed -En 's/^installed (postgresql-[0-9]+(-cron|-pgvector)?)$/\1/p')
wanted=($postgres base-files bash ca-certificates catatonit coreutils dash etcd-server libc-bin openssl "$@")
# These serve only the scripts that install packages, or Debian's own way of running Postgres.
unwanted=" adduser debconf debianutils dpkg init-system-helpers locales locales-all lsb-base perl "
unwanted+="pipexec postgresql-client-common postgresql-common sensible-utils ssl-cert "

declare -A included
include() {
  local name=$1 choices choice
  [[ -z ${included[$name]:-} && $unwanted != *" $name "* ]] || return 0
  is_installed "$name" || { echo "install the package $name first" >&2 && exit 1; }
  included[$name]=yes
  while read -r choices; do
    for choice in $choices; do
      if is_installed "$choice"; then include "$choice" && break; fi
    done
  done < <(dpkg-query --show --showformat='${Pre-Depends},${Depends}\n' "$name" |
    sed -E 's/\([^)]*\)|:any|\|//g' | tr , '\n')
}

copy_packages() {
  mkdir -p "$root"/{usr/{bin,sbin,lib,lib64},etc/ssl/certs,var/lib/dpkg,tmp}
  ln -s -t "$root" usr/{bin,sbin,lib,lib64}
  # Nothing comes from /etc, which may hold this machine's own settings.
  dpkg-query --listfiles "${!included[@]}" | grep -E '^/(usr|bin|sbin|lib|lib64)/' |
    grep -vP '^/usr/share/(man|info|locale|lintian|doc(?!.*/copyright$))/' | sort -u |
    while read -r file; do [[ ! -f $file && ! -L $file ]] || echo "${file#/}"; done |
    tar -C / --create --no-recursion --files-from - |
    tar -C "$root" --extract --keep-directory-symlink --no-same-owner
  # The versions that `silt postgres install` has put on this machine.
  if [ -d /$built ]; then tar -C / --create $built | tar -C "$root" --extract --no-same-owner; fi
  # A write through an absolute link would reach this machine's own file.
  find "$root" -type l -lname '/*' | while read -r link; do
    ln -sfT "$(realpath -ms --relative-to "${link%/*}" "$root$(readlink "$link")")" "$link"
  done
  dpkg-deb --fsys-tarfile "$package" | tar -C "$root" --extract --no-same-owner ./usr
  # For scanners of vulnerabilities.
  dpkg-query --status "${!included[@]}" >"$root/var/lib/dpkg/status"
}

configure() {
  printf '%s\n' root:x:0:0::/root:/bin/sh "silt:x:$user:$user::/var/lib/silt:/bin/bash" \
    nobody:x:65534:65534::/:/bin/false >"$root/etc/passwd"
  printf '%s\n' root:x:0: "silt:x:$user:" nogroup:x:65534: >"$root/etc/group"
  ln -s ../usr/lib/os-release "$root/etc/os-release"
  cat "$root"/usr/share/ca-certificates/mozilla/*.crt >"$root/etc/ssl/certs/ca-certificates.crt"
  rm -f "$root/usr/lib/ssl/openssl.cnf"
  printf '%s\n' '[req]' 'distinguished_name=name' 'x509_extensions=authority' '[name]' \
    '[authority]' 'basicConstraints=critical,CA:TRUE' >"$root/usr/lib/ssl/openssl.cnf"
  localedef --no-archive -i en_US -f UTF-8 "$root/usr/lib/locale/en_US.utf8"
  chmod -R ug-s "$root" && chmod 1777 "$root/tmp"
}

write_layer() {
  local fixed=(-C "$root" --sort=name --numeric-owner --file "$1")
  local for_volumes=(./var/lib/silt ./srv/objects ./etc/silt)
  mkdir -p "$root"/{var/lib/silt,srv/objects,etc/silt/{etcd,controller,acceptor,pageserver,compute,gateway}}
  tar --create "${fixed[@]}" --owner=0 --group=0 "${for_volumes[@]/#/--exclude=}" .
  # A new volume takes this owner. Group 0 may write too, for platforms that assign a user id.
  tar --append "${fixed[@]}" --owner=$user --group=0 --mode=770 "${for_volumes[@]}"
}

# Moves a file among the blobs, and prints its descriptor.
blob() {
  local digest size
  digest=$(sha256sum "$1" | cut -d' ' -f1) size=$(stat -c %s "$1")
  mv "$1" "$work/image/blobs/sha256/$digest"
  jq -nc "{mediaType: \"application/vnd.oci.image.$2\", digest: \"sha256:$digest\", size: $size}"
}

for name in "${wanted[@]}"; do include "$name"; done
copy_packages
configure
mkdir -p "$work/image/blobs/sha256"
write_layer "$work/layer"
# The newest psql and pg_dump work with every version.
newest=$(cd "$root" && find usr -path '*/postgresql/*/bin/psql' | awk -F/ '{print $(NF-2), $0}' | sort -n | tail -n 1)
newest=$(dirname "/${newest#* }")
rm -rf "$root"
layer=$(blob "$work/layer" layer.v1.tar)

jq --argjson layer "$layer" --arg version "$version" --arg user $user --arg newest "$newest" \
  --arg architecture "$(dpkg-deb --field "$package" Architecture)" '{
    created: (now | todate), os: "linux", $architecture,
    rootfs: {type: "layers", diff_ids: [$layer.digest]},
    history: [{created: (now | todate), created_by: "packaging/image.sh"}],
    config: (.User = $user | .Labels["org.opencontainers.image.version"] = $version
      | .Env += ["PATH=/usr/bin:/usr/sbin:\($newest)"])
  }' "$(dirname "$0")/image.json" >"$work/config"
config=$(blob "$work/config" config.v1+json)
jq -n "{schemaVersion: 2, mediaType: \"application/vnd.oci.image.manifest.v1+json\",
  config: $config, layers: [$layer]}" >"$work/manifest"
manifest=$(blob "$work/manifest" manifest.v1+json)

echo '{"imageLayoutVersion": "1.0.0"}' >"$work/image/oci-layout"
jq -n "{schemaVersion: 2, manifests: [$manifest + {annotations: {
  \"org.opencontainers.image.ref.name\": \"silt:latest\",
  \"io.containerd.image.name\": \"docker.io/library/silt:latest\"}}]}" >"$work/image/index.json"
# Docker without containerd's store reads this in place of the index.
jq -n "def file: \"blobs/\" + (.digest | sub(\":\"; \"/\"));
  [{Config: ($config | file), RepoTags: [\"silt:latest\"], Layers: [$layer | file]}]" \
  >"$work/image/manifest.json"
tar -C "$work/image" --create --owner=0 --group=0 --file "$output" blobs index.json manifest.json oci-layout
echo "$output"
