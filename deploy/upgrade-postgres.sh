#!/usr/bin/env bash
# Copies a branch, with all its databases and roles, into a new tenant of a newer major version.
# docs/postgres-versions.md says how to use it.
set -euo pipefail

usage="Usage: $0 [--accept-changes] TENANT/BRANCH NEW_TENANT OLD_POSTGRES_BIN NEW_POSTGRES_BIN"
fail() {
  echo "error: $*" >&2
  exit 1
}

accepts_changes=false
if [ "${1:-}" = --accept-changes ]; then accepts_changes=true && shift; fi
[[ $# = 4 && $1 = */* ]] || fail "$usage"
old=$1 new=$2 old_bin=$(realpath "$3") new_bin=$(realpath "$4")
ls "$old_bin/postgres" "$new_bin/pg_upgrade" >/dev/null
tenant=$(silt tenant show "${old%/*}" --json | jq .tenant)
if silt tenant show "$new" >/dev/null 2>&1; then fail "the tenant $new exists already"; fi
# They would lead Postgres's programs to another server, or change what they read.
unset "${!PG@}"

work=$(realpath "$(mktemp --directory)")
servers=$work/servers
is_imported=false
as_owner=()
finish() {
  local status=$?
  [ ! -e "$servers/new/postmaster.pid" ] ||
    "${as_owner[@]}" "$new_bin/pg_ctl" stop --silent --mode immediate --pgdata "$servers/new" || true
  if [ $status != 0 ]; then
    # What Postgres's programs have said goes with the directory.
    [ ! -e "$work/upgrade.log" ] || find "$work" \( -name '*.txt' -o -name '*.log' \) -exec tail --verbose {} + >&2 || true
    ! $is_imported || silt tenant delete "$new" >&2 || echo "Delete the tenant $new." >&2
    echo "NOT UPGRADED. $old still has all the data; \`silt url $old\` prints its URL." >&2
  fi
  rm -rf "$work"
}
trap finish EXIT
trap 'exit 130' INT TERM HUP
mkdir --mode 700 "$servers"
# Postgres does not run as root.
if [ "$(id --user)" = 0 ]; then
  chmod 711 "$work" && chown postgres: "$servers"
  as_owner=(setpriv --reuid postgres --regid postgres --clear-groups)
fi

# sql BRANCH [OPTIONS OF PSQL]: runs standard input as the superuser, safe from what the tenant has set or defined.
sql() {
  PGOPTIONS='-c search_path=pg_catalog -c default_transaction_read_only=off -c standard_conforming_strings=on' \
    PGCLIENTENCODING=UTF8 silt psql "$1" --admin -- --no-psqlrc --quiet --no-align --tuples-only --set ON_ERROR_STOP=1 "${@:2}"
}

databases_and_roles() {
  sql "$1" <<<"select 'database ' || datname from pg_database where datconnlimit <> -2
    union select 'role ' || rolname from pg_roles where oid >= 12000" | LC_ALL=C sort
}

# A stop and a wake write WAL too, so a branch whose LSN is the same has had no session since.
stopped_at() {
  silt compute stop "$old" >/dev/null && silt lsn "$old"
}

check_unused() {
  local now
  now=$(stopped_at)
  [ "$now" = "$lsn" ] || fail "$old was used after its export. Stop all its clients, and run this again"
}

echo "Exporting $old"
superuser=$(sql "$old" <<<'select rolname from pg_roles where oid = 10')
expected=$(databases_and_roles "$old")
# These are the settings of ALTER ROLE ALL, which pg_upgrade drops.
for_all_roles=$(sql "$old" <<<'select setconfig from pg_db_role_setting where setdatabase = 0 and setrole = 0')
with_passwords=$(sql "$old" <<<"select string_agg(rolname, ', ') from pg_authid where rolpassword is not null and not rolsuper")
lsn=$(stopped_at)
silt tenant export "$old" --to "$servers/old"
check_unused

echo "Running pg_upgrade"
(
  cd "$servers"
  exec >"$work/upgrade.log" 2>&1
  export LC_ALL=C
  checksums=()
  if "$old_bin/pg_controldata" old | grep 'checksum version: *[1-9]' >/dev/null; then
    checksums=(--data-checksums)
  elif "$new_bin/initdb" --help | grep -e --no-data-checksums >/dev/null; then
    checksums=(--no-data-checksums)
  fi
  "${as_owner[@]}" "$new_bin/initdb" --pgdata new --username "$superuser" --auth trust \
    --encoding UTF8 --locale C --no-sync "${checksums[@]}"
  # pg_dump locks all the tables of a database at once.
  echo 'max_locks_per_transaction = 1024' >>old/postgresql.conf
  # That of initdb has this machine's time zone.
  cp old/postgresql.conf new/
  "${as_owner[@]}" "$new_bin/pg_upgrade" --link --no-sync --jobs 4 --username "$superuser" \
    --old-bindir "$old_bin" --old-datadir old --new-datadir new
  "${as_owner[@]}" "$new_bin/pg_ctl" start --silent --timeout 3600 --pgdata new --log server.log \
    --options "-h '' -k '$servers' -c fsync=off"
  "${as_owner[@]}" "$new_bin/vacuumdb" --quiet --all --analyze-only --jobs 4 --host "$servers" --username "$superuser"
  "${as_owner[@]}" "$new_bin/pg_ctl" stop --silent --timeout 3600 --pgdata new
)
mv "$work/upgrade.log" "$work/upgraded.log"
if grep 'version mismatch' "$work/upgraded.log" | sort --unique | grep . >&2; then
  $accepts_changes || fail "the new Postgres may sort text differently. To go on, give --accept-changes, and rebuild the indexes afterwards"
fi

echo "Importing $new"
mapfile -t options < <(jq --raw-output '"--database=\(.database)", "--shards=\(.shards)", "--history=\(.history_seconds)s"' <<<"$tenant")
silt tenant import "$new" --from "$servers/new" --work-dir "$work" "${options[@]}" 2>&1 | tee "$work/import.log" >&2
is_imported=true
# pg_authid also has passwords that Silt had voided, and the import would bring those back.
silt branch rotate-password "$new/main" >/dev/null
if grep '^Sanitized' "$work/import.log" | grep --invert-match --extended-regexp \
  ': (SUPERUSER of role .*: the superuser is now silt_admin|the owner of [0-9]+ objects of superusers|the name of role silt_admin.*)$' >&2; then
  $accepts_changes || fail "the import has made these changes. To go on with them, give --accept-changes"
fi
missing=$(LC_ALL=C comm -23 <(echo "$expected") <(databases_and_roles "$new/main"))
[ -z "$missing" ] || fail "the copy lacks: $missing"

sql "$new/main" --set "settings=$for_all_roles" <<'SQL'
delete from pg_db_role_setting where setdatabase = 0 and setrole = 0;
insert into pg_db_role_setting select 0, 0, nullif(:'settings', '')::text[] where :'settings' <> '';
SQL
jq --raw-output '"--undelete-window=\(.undelete_seconds)s", "--branches-max=\(.branches_max)",
  "--storage-max=\(.storage_bytes_max)", "--fork-superuser=\(.fork_superuser)",
  (.settings // {} | to_entries[] | "--setting=\(.key)=\u0027\(.value | gsub("(?<it>[\u0027\\\\])"; "\\\(.it)"))\u0027")' <<<"$tenant" |
  xargs --delimiter '\n' silt tenant update "$new" >/dev/null
silt compute stop "$new/main" >/dev/null

# The first check spares the old URL. The second finds a client that came just before the rotation.
check_unused
silt branch rotate-password "$old" >/dev/null
check_unused

echo "Upgraded $old to $new/main. The old URLs no longer work: give your clients that of \`silt url $new/main\`."
[ -z "$with_passwords" ] || echo "Set the passwords of these roles again: $with_passwords"
