#!/usr/bin/env bash
# Packs a built silt as a Debian package and as an archive.
# Usage: package.sh PROGRAM OUTPUT_DIRECTORY
set -euo pipefail
umask 022

[ $# = 2 ] || {
  echo "Usage: $0 PROGRAM OUTPUT_DIRECTORY" >&2
  exit 2
}
program=$(realpath --canonicalize-existing "$1")
mkdir -p "$2"
output=$(realpath "$2")
checkout=$(realpath "$(dirname "$0")/..")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

release=$("$program" --version)
version=$(cut -d' ' -f2 <<<"$release")
# Debian puts 0.4.0~dev before 0.4.0, and would put 0.4.0-dev after it.
debian_version=${version/-/\~}
architecture=$(dpkg --print-architecture)

# Laid out as in the checkout, so that the manual's commands find deploy/.
copy_documents() {
  cp -r "$checkout"/{CHANGELOG.md,LICENSE,README.md,SECURITY.md,deploy,docs,examples,integrations} "$1"
  # A link into the rest of the sources would lead nowhere, so it becomes the path that it has there.
  find "$1" -name '*.md' -exec sed --regexp-extended --in-place \
    's,\[([^][]*)\]\((\.\./)*((crates|journal|scripts|\.ci|CONTRIBUTING\.md|Makefile)[^) #]*)[^)]*\),\1 (`\3` in the sources),g' {} +
  chmod -R u=rwX,go=rX "$1"
}

archive=silt-$version-$(uname -m)-linux
mkdir "$archive"
# Backtraces keep the names of functions.
strip --strip-debug -o "$archive/silt" "$program"
copy_documents "$archive"
tar --create --gzip --sort=name --owner=0 --group=0 --file "$archive.tar.gz" "$archive"

# dpkg-shlibdeps expects the layout of a source package.
root=debian/silt
mkdir -p $root/{DEBIAN,lib/systemd/system,usr/bin} \
  $root/usr/share/{doc/silt,bash-completion/completions,zsh/vendor-completions}
touch debian/control
install "$archive/silt" $root/usr/bin/
copy_documents $root/usr/share/doc/silt
cp -r "$archive"/deploy/silt@* $root/lib/systemd/system/
sed -i 's|/usr/local/bin/silt|/usr/bin/silt|' $root/lib/systemd/system/silt@.service
"$program" completions bash >$root/usr/share/bash-completion/completions/silt
"$program" completions zsh >$root/usr/share/zsh/vendor-completions/_silt
libraries=$(dpkg-shlibdeps -O $root/usr/bin/silt)

# There are no maintainer scripts: only `silt upgrade wait` knows when a node may restart.
cat >$root/DEBIAN/control <<CONTROL
Package: silt
Version: $debian_version
Architecture: $architecture
Maintainer: The Silt authors
Section: database
Priority: optional
Installed-Size: $(du --summarize --apparent-size --block-size=1K $root | cut -f1)
Depends: ${libraries#shlibs:Depends=}, ca-certificates
Recommends: postgresql-15 | postgresql-16 | postgresql-17 | postgresql-18
Description: storage that lets unmodified Postgres run stateless
 Silt keeps a database's WAL on a quorum and its pages in object storage, and
 forks it without copying. One program is every role and the command line.
 .
 This is $release.
CONTROL
package=silt_${debian_version}_$architecture.deb
dpkg-deb --root-owner-group --build $root "$package" >/dev/null

# deploy/Containerfile takes whichever package it finds.
rm -f "$output"/silt_*.deb "$output"/silt-*-linux.tar.gz
mv "$package" "$archive.tar.gz" "$output"
cd "$output"
sha256sum "$package" "$archive.tar.gz" | tee SHA256SUMS
