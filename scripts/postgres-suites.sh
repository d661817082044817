#!/usr/bin/env bash
# Prepares the regression and isolation suites of Postgres $TEST_POSTGRES (15 by default) from Debian's
# source package, once. It prints their directory, or runs its arguments as a command with their server.
#
#   regress/     sql, expected, data, parallel_schedule, and the libraries that the tests load
#   isolation/   specs, expected, isolation_schedule
#   bin/         pg_regress, pg_isolation_regress, isolationtester
#   server/bin/  the programs to run them on
#
# A suite passes only on the minor release that it comes with. For 15 that is the installed one. The
# others come from a later Debian, and their server is built too, which takes some minutes.
#
# The server reads regress/ itself, so copy the directory to where Postgres's account can reach it.
set -euo pipefail

major=${TEST_POSTGRES:-15}
package=postgresql-$major
own_release=$(. /etc/os-release && echo "$VERSION_CODENAME")
case $major in
15) release=$own_release version=$(dpkg-query --show --showformat='${source:Version}' "$package") ;;
17) release=trixie version= ;;
18) release=forky version= ;;
*) echo "Debian has the suites of Postgres 15, 17 and 18, and none for $major" >&2 && exit 1 ;;
esac
# It outlasts a checkout, since Debian's archive drops a minor release once the next one is out.
cache=${SILT_SUITES_DIR:-${XDG_CACHE_HOME:-$HOME/.cache}/silt/postgres-suites}
suites=$cache/postgres-${version:-$major}

# Asks the system's own archives, through a private list that leaves its configuration alone.
download() {
    mkdir -p lists/partial cache/archives/partial
    apt-get indextargets --no-release-info --format 'deb-src $(REPO_URI) $(RELEASE) main' \
        'Created-By: Packages' | grep -E " ${own_release}[ ${version:+-}]" |
        sed "s/ $own_release / $release /" | sort -u >sources.list
    local apt=(apt-get -qq -o Dir::Etc::SourceList="$PWD/sources.list" -o Dir::Etc::SourceParts=-
        -o Dir::State::Lists="$PWD/lists" -o Dir::Cache="$PWD/cache")
    "${apt[@]}" update
    "${apt[@]}" source --download-only "$package${version:+=$version}"
    # Debian's patches fix the server's directories, which suits only the installed one.
    if [ -n "$version" ]; then
        dpkg-source --extract ./*.dsc source
    else
        dpkg-source --skip-patches --extract ./*.dsc source
    fi
}

make_in() { MAKELEVEL=0 make -s -j"$(nproc)" -C "source/$1" "${@:2}"; }

build() {
    local server=$PWD/suites/server
    mkdir -p suites/{regress,isolation,bin,server}
    (cd source && ./configure --quiet --prefix="$server" --disable-rpath \
        --without-readline --without-zlib --without-icu CFLAGS=-O0)
    make_in src/backend generated-headers
    if [ -n "$version" ]; then
        ln -s "/usr/lib/postgresql/$major"/{bin,lib} "$server"
    else
        # So that they find libpq wherever the directory is copied.
        LD_RUN_PATH='$ORIGIN:$ORIGIN/..:$ORIGIN/../lib:$ORIGIN/../server/lib' make_in . install-world-bin
    fi
    make_in src/test/regress
}

collect() {
    cp -r source/src/test/regress/{sql,expected,data,parallel_schedule,resultmap,*.so} suites/regress
    cp -r source/src/test/isolation/{specs,expected,isolation_schedule} suites/isolation
    find suites/server/lib/ -path '*/pgxs/src/test/*' -type f -executable -exec cp {} suites/bin \;
    chmod -R a+rX suites
}

mkdir -p "$cache"
exec 9>"$cache/lock-$major"
flock 9
if [ ! -d "$suites" ]; then
    work=$(mktemp -d "$cache/work.XXXXXX")
    trap 'rm -rf "$work"' EXIT
    (cd "$work"; download; build; collect) >&2
    mv "$work/suites" "$suites"
fi
exec 9>&-
if [ $# = 0 ]; then
    echo "$suites"
elif [ -n "$version" ]; then
    "$@"
else
    server=$(mktemp -d -t silt-server.XXXXXX)
    trap 'rm -rf "$server" "${work:-}"' EXIT
    cp -aT "$suites/server" "$server"
    SILT_POSTGRES_BIN=$server/bin "$@"
fi
