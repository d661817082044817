#!/usr/bin/env bash
# Does what action.yml describes, with only curl and jq.
set -euo pipefail

work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
branches="$SILT_URL/v1/tenants/$TENANT/branches"

# The token goes by a file, to stay out of the process list.
echo "Authorization: Bearer $SILT_TOKEN" >"$work/token"
options=(--silent --show-error --retry 5 --retry-connrefused --header "@$work/token")
if [ -n "${AUTHORITY:-}" ]; then
  echo "$AUTHORITY" >"$work/authority.pem"
  options+=(--cacert "$work/authority.pem")
fi

# call TOLERATED METHOD URL [curl options]: returns 1 on the tolerated error, and exits on any other.
call() {
  local tolerated=$1 method=$2 url=$3 status
  shift 3
  status=$(curl "${options[@]}" --request "$method" --output "$work/reply" --write-out '%{http_code}' \
    --header "Idempotency-Key: $(od -An -N16 -tx1 /dev/urandom | tr -d ' ')" "$@" "$url") || exit
  [ "$status" -ge 300 ] || return 0
  [ "$(jq -r .code "$work/reply")" != "$tolerated" ] || return 1
  echo "::error::$(jq -r .message "$work/reply")"
  exit 1
}

create() {
  local request
  request=$(jq -n --arg name "$BRANCH" --arg from "$FROM" --argjson ttl "$TTL_SECONDS" \
    '{name: $name, from: $from, ttl_seconds: $ttl}')
  call conflict POST "$branches" --json "$request" || echo "$TENANT/$BRANCH exists already."
}

publish_url() {
  local url password
  call none GET "$branches/$BRANCH/url"
  url=$(jq -r .url "$work/reply")
  password=${url%%@*}
  echo "::add-mask::${password##*:}"
  echo "database-url=$url" >>"$GITHUB_OUTPUT"
}

case "$ACTION" in
create)
  create
  publish_url
  ;;
reset)
  call not_found POST "$branches/$BRANCH/reset" || create
  publish_url
  ;;
delete)
  call not_found DELETE "$branches/$BRANCH" || echo "$TENANT/$BRANCH is gone already."
  ;;
*)
  echo "::error::the action is create, reset or delete, not '$ACTION'"
  exit 1
  ;;
esac
