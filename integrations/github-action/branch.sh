#!/usr/bin/env bash
# Does what action.yml describes, with only curl and jq, and silt for a proxy.
set -euo pipefail
export LC_ALL=C

# Outside a pull request, its number and its branch's name are empty, and all such runs would share one database.
gap='[-_/]$|(^|[-_/])pr[-_/][-_/]'
if [[ -z $BRANCH || ${BRANCH/"${GITHUB_REF_NAME:-}"/ref} =~ $gap && -z ${GITHUB_HEAD_REF:-} ]]; then
  echo "::error::the input 'branch' is empty or has nothing after a separator, as if an expression in it has no value in this event; leave it out, or use github.run_id"
  exit 1
fi

work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
tenant="${SILT_URL%/}/v1/tenants/$TENANT"
branches="$tenant/branches"

# The token goes by a file, to stay out of the process list.
echo "Authorization: Bearer $SILT_TOKEN" >"$work/token"
options=(--silent --show-error --retry 5 --retry-connrefused --header "@$work/token")
if [ -n "${AUTHORITY:-}" ]; then
  echo "$AUTHORITY" >"$work/authority.pem"
  options+=(--cacert "$work/authority.pem")
fi

fail_with_reply() {
  echo "::error::$(jq -r .message "$work/reply")"
  exit 1
}

# call TOLERATED METHOD URL [curl options]: returns 1 on an error whose code fits that pattern, and exits on any other.
call() {
  local tolerated=$1 method=$2 url=$3 status
  shift 3
  status=$(curl "${options[@]}" --request "$method" --output "$work/reply" --write-out '%{http_code}' \
    --header "Idempotency-Key: $(od -An -N16 -tx1 /dev/urandom | tr -d ' ')" "$@" "$url") || exit
  [ "$status" -ge 300 ] || return 0
  [[ ! $(jq -r .code "$work/reply") =~ ^($tolerated)$ ]] || return 1
  fail_with_reply
}

digest_of() { printf '%s\n%s' "${GITHUB_REPOSITORY:-}" "$1" | sha256sum; }
is_silts_name() { [[ $1 =~ ^[A-Za-z0-9_-][A-Za-z0-9_.-]{0,127}$ ]]; }

# Turns feature/login into such as feature-login-1a2b3c4d.
made_up_name() {
  local plain=${1//[^A-Za-z0-9_-]/-}
  echo "${plain:0:100}-$(digest_of "$1" | cut -c1-8)"
}

# this_tokens_name TEXT NAME: the name that this token takes, if NAME is an earlier token's fork.
this_tokens_name() {
  echo "${2:0:110}-$(printf '%s\n%s' "$(digest_of "$1")" "$SILT_TOKEN" | sha256sum | cut -c1-8)"
}

# The label tells this action's branch from one that only has the same name.
digest=$(digest_of "$BRANCH")
label="github-action ${digest:0:32}"

name=$BRANCH
if ! is_silts_name "$name" || [[ $name == "$FROM" || $name == main ]]; then
  name=$(made_up_name "$BRANCH")
fi

# The parent may be the branch that this action made for another name of git's.
choose_parent() {
  [ -n "$FROM" ] || return 0
  local usual=$FROM own
  if ! is_silts_name "$FROM"; then
    if [ "$FROM" = "$BRANCH" ]; then
      echo "::error::the inputs 'branch' and 'from' are the same, and no branch is a fork of itself"
      exit 1
    fi
    usual=$(made_up_name "$FROM")
  fi
  own=$(this_tokens_name "$FROM" "$usual")
  if call not_found GET "$branches/$own"; then FROM=$own; else FROM=$usual; fi
}

# Whether the branch in the last reply is one that this action made, and nobody has protected since.
is_ours() {
  jq -e --arg wanted "$label" '.label == $wanted and (.protected | not)' "$work/reply" >/dev/null
}

require_ours() {
  is_ours && return
  echo "::error::$TENANT/$name was not made by this action, or is protected; choose another name"
  exit 1
}

exists() {
  call not_found GET "$branches/$name"
}

# A token with --from cannot use the fork of an earlier token, so it takes a name of its own.
# It keeps that name once the other fork has expired.
choose_name() {
  local own former_parent
  own=$(this_tokens_name "$BRANCH" "$name")
  if call not_found GET "$branches/$own"; then
    name=$own
  elif exists && is_ours && jq -e '.url | not' "$work/reply" >/dev/null && former_parent=$(parent) &&
    ! call '.*' GET "$branches/$name/url" && [ "$(jq -r .code "$work/reply")" = denied ]; then
    echo "This token cannot use $TENANT/$name, which is left to expire. Its own fork is $own."
    name=$own
    FROM=${FROM:-$former_parent}
  fi
}

# fork TOLERATED NAME SECONDS
fork() {
  local request
  request=$(jq -n --arg name "$2" --arg from "${FROM:-main}" --argjson ttl "$3" --arg mark "$label" \
    '{name: $name, from: $from, ttl_seconds: $ttl, "label": $mark}')
  call "$1" POST "$branches" --json "$request"
}

create() {
  fork conflict "$name" "$TTL_SECONDS" && return
  # Another run may have made it just now. If not, the tenant has reached a limit.
  local refusal
  refusal=$(jq -r .message "$work/reply")
  exists || { echo "::error::$refusal"; exit 1; }
}

# Leaves the given authority and the cluster's in a file for the job's later steps. Node.js adds them to
# what it trusts. libpq would trust only them, for any server, so a step must ask for that itself.
pass_on_authority() {
  local kept
  kept=$(mktemp -d "${RUNNER_TEMP:-/tmp}/silt-authority-XXXXXX")
  authority_file=$kept/authority.pem
  call none GET "$tenant/authority"
  jq -er .pem "$work/reply" | cat "$work/authority.pem" - >"$authority_file"
  cp "$authority_file" "$kept/node.pem"
  [ ! -r "${NODE_EXTRA_CA_CERTS:-}" ] || cat "$NODE_EXTRA_CA_CERTS" >>"$kept/node.pem"
  chmod -R a+rX "$kept"
  echo "NODE_EXTRA_CA_CERTS=$kept/node.pem" >>"${GITHUB_ENV:-/dev/null}"
  echo "authority-file=$authority_file" >>"$GITHUB_OUTPUT"
}

# A pull request that is still pushed to keeps its branch.
# One that someone has given a later deadline, or none, stays as it is.
renew() {
  jq -e --argjson ttl "$TTL_SECONDS" '.expires_at and (.expires_at[:19] + "Z" | fromdate) < now + $ttl' \
    "$work/reply" >/dev/null || return 0
  call not_found PATCH "$branches/$name" --json "$(jq -n --argjson ttl "$TTL_SECONDS" '{ttl_seconds: $ttl}')"
}

# The parent of the branch in the last reply.
parent() {
  jq -r .parent "$work/reply"
}

# Silt resets a branch only to the parent that it has. If that is not the one wanted, or is gone, this
# deletes the branch and returns 1.
reset() {
  local trial=trial-${digest:0:8}-$RANDOM
  FROM=${FROM:-$(parent)}
  if [ "$(parent)" = "$FROM" ]; then
    call 'not_found|conflict' POST "$branches/$name/reset" && return
    [ "$(jq -r .code "$work/reply")" = conflict ] || return 1
    jq -e '.message | test("the parent of .* was deleted")' "$work/reply" >/dev/null || fail_with_reply
  fi
  # The branch goes only if another can take its place.
  fork none "$trial" 60
  call not_found DELETE "$branches/$trial"
  echo "$TENANT/$name is not a fork of the present $FROM, so it is made anew, with another URL."
  call not_found DELETE "$branches/$name"
  return 1
}

# start_proxy URL AUTHORITY_FILE: it gets no token, and the runner ends it with the job.
start_proxy() {
  local started url password files
  command -v silt >/dev/null || { echo "::error::the input 'proxy' needs silt on the PATH"; exit 1; }
  files=$(mktemp -d "${RUNNER_TEMP:-/tmp}/silt-proxy-XXXXXX")
  mkfifo "$files/started"
  SILT_BRANCH_URL=$1 env -u SILT_TOKEN silt proxy --json --driver "${DRIVER:-libpq}" </dev/null >"$files/started" 2>"$files/log" &
  started=$(sed '/^}/q' "$files/started")
  [ -n "$started" ] || { echo "::error::silt proxy did not start: $(cat "$files/log")"; exit 1; }
  url=$(jq -r .url <<<"$started")
  [[ $url =~ [:=]([0-9a-f]{32}) ]] && password=${BASH_REMATCH[1]}
  echo "::add-mask::$password"
  [ -z "$2" ] || jq -r .authority <<<"$started" | tee -a "$2" >>"${2%/*}/node.pem"
  echo "database-url=$url" >>"$GITHUB_OUTPUT"
}

# The URL comes from the same reply as the label and the parent, so it cannot be another branch's.
publish_url() {
  local url password authority_file='' output=database-url
  require_ours
  if [ -n "$FROM" ] && [ "$(parent)" != "$FROM" ]; then
    echo "::error::$TENANT/$name is a fork of $(parent), not of $FROM; reset or delete it"
    exit 1
  fi
  url=$(jq -er .url "$work/reply") || { echo "::error::this token gets no URL for $TENANT/$name"; exit 1; }
  password=${url%%@*}
  password=${password##*:}
  echo "::add-mask::$password"
  [ -z "${AUTHORITY:-}" ] || pass_on_authority
  if [ "${PROXY:-}" = true ]; then
    start_proxy "$url" "$authority_file"
    output=database-url-direct
  fi
  if [ "${DRIVER:-libpq}" != libpq ]; then
    call none GET "$branches/$name/url" --get --data-urlencode "driver=$DRIVER" \
      ${authority_file:+--data-urlencode "authority_file=$authority_file"}
    url=$(jq -er .url "$work/reply")
    # No other branch has this password.
    [[ $url == *"$password"* ]] || { echo "::error::$TENANT/$name changed meanwhile; try again"; exit 1; }
  fi
  echo "$output=$url" >>"$GITHUB_OUTPUT"
}

[ "$ACTION" = delete ] || choose_parent
choose_name
case "$ACTION" in
create)
  { exists && require_ours && renew; } || create
  publish_url
  ;;
reset)
  { exists && require_ours && reset && renew; } || create
  publish_url
  ;;
delete)
  # A wrong URL or tenant is "not found" too.
  call none GET "$tenant"
  { exists && require_ours && call not_found DELETE "$branches/$name"; } || echo "$TENANT/$name is gone already."
  ;;
*)
  echo "::error::the action is create, reset or delete, not '$ACTION'"
  exit 1
  ;;
esac
