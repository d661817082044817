#!/usr/bin/env bash
# Installs what building and running Silt need on Debian, and with --tests what testing it needs.
# With --postgres it adds only the newer versions of Postgres. Does nothing if all is there.
set -euo pipefail
# Postgres runs as another account, which must be able to read what is installed.
umask 022

PACKAGES=(
  build-essential ca-certificates curl pkg-config    # the build
  libprotobuf-dev protobuf-compiler                  # the client of etcd
  jq postgresql-15 postgresql-client-15 procps       # a cluster, the demo and docs/start.md
)
if [ "${1:-}" = --tests ]; then
  PACKAGES+=(
    bison dpkg-dev flex                                   # Postgres's own test suites
    etcd-client iproute2 libfaketime nftables             # the check of the promises
    chromium chromium-driver python3-selenium             # the console
    python3-venv                                          # the validator of OpenAPI
    pgbouncer                                             # a source behind a pooler
    prometheus                                            # promtool, for the alerts
    postgresql-15-postgis-3 postgresql-15-postgis-3-scripts # an extension with its own indexes
    python3-asyncpg python3-psycopg2 python3-sqlalchemy   # drivers
    ruby-activerecord ruby-pg                             # Rails's
    default-jdk-headless libpostgresql-jdbc-java          # and the one for Java
    etcd-server openssl python3-psycopg python3-pytest    # other tests and scripts
    flake8 mypy shellcheck                                # the linters
    xz-utils                                              # the directories of old releases
  )
  # Node.js from elsewhere brings its own npm, and conflicts with Debian's.
  command -v npm >/dev/null || PACKAGES+=(npm)
fi
RUST_VERSION=1.95
# Debian 12 has only 15.
NEWER_POSTGRES=(16 17 18)
# One of the places where Silt looks. Postgres's own account could not read a home directory.
POSTGRES_PREFIX=/opt/silt/postgres
PYTHON_TOOLS=/opt/silt/python-tools

fail() {
  echo "$*" >&2
  exit 1
}

as_root() { if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi; }

install_packages() {
  local missing=()
  for package in "$@"; do
    dpkg-query --show --showformat='${Status}' "$package" 2>/dev/null | grep -q 'ok installed' ||
      missing+=("$package")
  done
  [ ${#missing[@]} -gt 0 ] || return 0
  as_root apt-get update
  as_root env DEBIAN_FRONTEND=noninteractive apt-get install --yes --no-install-recommends "${missing[@]}"
}

# With pgvector: from conda-forge if micromamba is here, and else from the Postgres project's archive.
install_newer_postgres() {
  for version in "${NEWER_POSTGRES[@]}"; do
    local prefix=$POSTGRES_PREFIX/$version
    if [ -f "$prefix/lib/vector.so" ] || [ -f "/usr/lib/postgresql/$version/lib/vector.so" ]; then
      continue
    elif command -v micromamba >/dev/null; then
      as_root "$(command -v micromamba)" create --quiet --yes --prefix "$prefix" --channel conda-forge \
        "postgresql=$version" pgvector
    else
      apt-cache show "postgresql-$version-pgvector" >/dev/null 2>&1 ||
        as_root /usr/share/postgresql-common/pgdg/apt.postgresql.org.sh -y
      install_packages "postgresql-$version" "postgresql-$version-pgvector"
    fi
  done
}

install_python_tools() {
  [ ! -x "$PYTHON_TOOLS/bin/openapi-spec-validator" ] || return 0
  as_root /usr/bin/python3 -m venv "$PYTHON_TOOLS"
  as_root "$PYTHON_TOOLS/bin/pip" install --quiet openapi-spec-validator==0.9.0
}

has_recent_rust() {
  local found
  found=$(rustc --version 2>/dev/null | cut -d' ' -f2) || return 1
  printf '%s\n' "$RUST_VERSION" "$found" | sort --version-sort --check=quiet
}

install_rustup() {
  curl --proto '=https' -sSf https://sh.rustup.rs | sh -s -- -y --default-toolchain none ||
    fail "Could not install rustup. Put Rust $RUST_VERSION or later on your PATH, and try again."
}

install_rust() {
  export PATH="$HOME/.cargo/bin:$PATH"
  if ! has_recent_rust; then
    command -v rustup >/dev/null || install_rustup
    rustup toolchain install "$RUST_VERSION" --profile default
    rustup override set "$RUST_VERSION"
  fi
  [ "${1:-}" != --tests ] || cargo nextest --version >/dev/null 2>&1 ||
    cargo install --locked cargo-nextest --version 0.9.143
}

cd "$(dirname "$0")/.."
install_packages "${PACKAGES[@]}"
case "${1:-}" in --tests | --postgres) install_newer_postgres ;; esac
[ "${1:-}" != --tests ] || install_python_tools
install_rust "$@"
