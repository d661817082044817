#!/usr/bin/env bash
# Builds a Debian package of a silt binary, with its systemd units, and prints the package's path.
# Usage: deb.sh BINARY OUTPUT_DIRECTORY
set -euo pipefail
umask 022
binary=$1 output=$2
repository=$(dirname "$(realpath "$0")")/..
version=$("$binary" --version | cut -d' ' -f2)
architecture=$(dpkg --print-architecture)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/root

install -D --strip "$binary" "$root/usr/bin/silt"
install -D -m 644 -t "$root/etc/silt" "$repository/deploy/silt.toml"
install -d "$root/lib/systemd/system"
cp -r "$repository"/deploy/silt@* "$root/lib/systemd/system"
install -D -t "$root/usr/share/silt" "$repository"/deploy/{etcd-certificates,make-secrets}.sh
install -m 644 -t "$root/usr/share/silt" "$repository"/deploy/{alerts.yml,etcd.env,prometheus.yml}
install -D -m 644 "$repository/LICENSE" "$root/usr/share/doc/silt/copyright"
install -d "$root/usr/share/bash-completion/completions"
"$binary" completions bash >"$root/usr/share/bash-completion/completions/silt"
install -D -t "$root/DEBIAN" "$repository"/packaging/debian/{postinst,prerm}
echo /etc/silt/silt.toml >"$root/DEBIAN/conffiles"
chmod -R u+w,go=rX "$root"

# dpkg-shlibdeps insists on a source tree, however empty.
mkdir "$work/debian" && touch "$work/debian/control"
libraries=$(cd "$work" && dpkg-shlibdeps -O root/usr/bin/silt 2>/dev/null | cut -d= -f2-)
cat >"$root/DEBIAN/control" <<CONTROL
Package: silt
Version: $version
Architecture: $architecture
Maintainer: The Silt developers <silt@localhost>
Section: database
Priority: optional
Installed-Size: $(du -sk "$root" | cut -f1)
Depends: $libraries, passwd
Recommends: postgresql-15, ca-certificates
Suggests: etcd-server
Description: storage that lets unmodified Postgres run stateless, with instant branches
 One program holds every role of a cluster and its command line. Controllers
 and compute hosts also need PostgreSQL.
CONTROL

mkdir -p "$output"
package=$output/silt_${version}_$architecture.deb
dpkg-deb --root-owner-group -Zzstd -z6 --build "$root" "$package" >/dev/null
echo "$package"
