#!/usr/bin/env bash
# Prepares Postgres's own regression and isolation suites from Debian's source package, in the
# version of the installed server, and prints their directory. Later calls only print it.
#
#   regress/     sql, expected, data, parallel_schedule, and the libraries that the tests load
#   isolation/   specs, expected, isolation_schedule
#   bin/         pg_regress, pg_isolation_regress, isolationtester
#
# The server reads regress/ itself, so copy the directory to where Postgres's account can reach it.
set -euo pipefail

package=postgresql-15
runners=/usr/lib/postgresql/15/lib/pgxs/src/test
version=$(dpkg-query --show --showformat='${source:Version}' "$package")
cache=${SILT_SUITES_DIR:-$(cd "$(dirname "$0")/.." && pwd)/target/postgres-suites}
suites=$cache/$version

# Asks the system's own archives, through a private list that leaves its configuration alone.
download() {
    mkdir -p lists/partial cache/archives/partial
    apt-get indextargets --no-release-info --format 'deb-src $(REPO_URI) $(RELEASE) main' \
        'Created-By: Packages' | grep -E " $(. /etc/os-release && echo "$VERSION_CODENAME")[ -]" |
        sort -u >sources.list
    local apt=(apt-get -qq -o Dir::Etc::SourceList="$PWD/sources.list" -o Dir::Etc::SourceParts=-
        -o Dir::State::Lists="$PWD/lists" -o Dir::Cache="$PWD/cache")
    "${apt[@]}" update
    "${apt[@]}" source --download-only "$package=$version"
    dpkg-source --extract ./*.dsc source
}

build() (
    cd source
    ./configure --quiet --without-readline --without-zlib CFLAGS=-O0
    make -s -j"$(nproc)" -C src/backend generated-headers
    make -s -j"$(nproc)" -C src/test/regress
)

collect() {
    mkdir -p suites/{regress,isolation,bin}
    cp -r source/src/test/regress/{sql,expected,data,parallel_schedule,resultmap,*.so} suites/regress
    cp -r source/src/test/isolation/{specs,expected,isolation_schedule} suites/isolation
    cp "$runners"/regress/pg_regress "$runners"/isolation/* suites/bin
    chmod -R a+rX suites
}

mkdir -p "$cache"
exec 9>"$cache/lock"
flock 9
if [ ! -d "$suites" ]; then
    work=$(mktemp -d "$cache/work.XXXXXX")
    trap 'rm -rf "$work"' EXIT
    cd "$work"
    { download; build; collect; } >&2
    mv suites "$suites"
fi
echo "$suites"
