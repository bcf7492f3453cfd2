#!/usr/bin/env bash
# The fixtures of scripts/check-upgrade. `old` and `new` are the paths of two `ramvault` binaries.
: "${old:?}" "${new:?}"

HOST_COUNT=7
DOMAIN_COUNT=7
TIMEOUT_SECONDS=120
SECTOR_COUNT=8192
# The load leaves the other sectors as the old release wrote them.
LOAD_SECTOR_COUNT=4096
NBD_URL='nbd+unix:///?socket=nbd.socket'
declare -A host_pids

fail_check() {
  echo "error: $*" >&2
  exit 1
}

# Usage: wait_until COMMAND...
wait_until() {
  local deadline=$((SECONDS + TIMEOUT_SECONDS))
  until "$@" >wait.log 2>&1; do
    ((SECONDS < deadline)) || fail_check "\`$*\` kept failing: $(<wait.log)"
    sleep 0.2
  done
}

# Usage: sign_enclave RAMVAULT FILE RELEASE
sign_enclave() {
  cp "$1-enclave" "$2"
  "$1" sign "$2" --release "$3"
}

# Usage: create_directory RAMVAULT NAME
# Makes NAME the cluster directory, with the keys of RAMVAULT, whose enclave becomes `initial-enclave`.
create_directory() {
  export RAMVAULT_DIR=/run/$2
  "$1" keygen >/dev/null
  sign_enclave "$1" initial-enclave 1
}

# Usage: upgrade_enclaves OPERATOR RAMVAULT RELEASE [OPTION...]
upgrade_enclaves() {
  sign_enclave "$2" "enclave-$3" "$3"
  "$1" upgrade "enclave-$3" --timeout-seconds "$TIMEOUT_SECONDS" "${@:4}"
}

# Usage: expect_refusal STEP COMMAND...
expect_refusal() {
  if "${@:2}" >refusal.log 2>&1; then fail_check "\`${*:2}\` succeeded, expected a refusal"; fi
  grep "$1" refusal.log || fail_check "\`${*:2}\` does not name the step $1: $(<refusal.log)"
}

# Usage: run_load SIGNER
# Repeats a verified load until the file `load.stop` exists, so that a slow machine needs no longer run.
run_load() {
  until [[ -e load.stop ]]; do
    "$1" bench --force --rate 2000 --seconds 20 --sectors "$LOAD_SECTOR_COUNT" --verify --json >report.json
    jq --compact-output '{error_count, mismatch_count, verified_sector_count, p99_us, max_us}' report.json
    jq --exit-status ".error_count == 0 and .mismatch_count == 0 and .verified_sector_count == $SECTOR_COUNT" \
      report.json >/dev/null
  done
}

is_signer_connected() {
  "$1" status --json | jq --exit-status 'any(.arrays[].members[]; .is_signer_connected)'
}

# Usage: run_under_load SIGNER COMMAND...
run_under_load() {
  rm -f load.stop
  run_load "$1" &
  local load_pid=$!
  wait_until is_signer_connected "$1"
  "${@:2}"
  touch load.stop
  wait "$load_pid" || fail_check "the load had an error or a wrong answer during \`${*:2}\`"
}

# Usage: [NBD_OPTION=OPTION] run_with_nbd SIGNER COMMAND...
run_with_nbd() {
  "$1" nbd --force --socket nbd.socket ${NBD_OPTION:+"$NBD_OPTION"} 2>nbd.log &
  local server_pid=$!
  wait_until test -S nbd.socket
  "${@:2}"
  kill "$server_pid"
  wait "$server_pid"
}

# Usage: copy_volume SIGNER IMAGE
copy_volume() {
  run_with_nbd "$1" qemu-img convert -f raw -O raw "$NBD_URL" "$2"
}

# Usage: start_host RAMVAULT NAME
start_host() {
  "$1" host --dir "$2" --name "$2" &
  host_pids[$2]=$!
}

# `start_host` does not wait, and `status` succeeds without a host whose slots vote.
are_running_hosts_listening() {
  local pid listeners
  listeners=$(ss --listening --tcp --numeric --processes)
  for pid in "${host_pids[@]}"; do
    [[ ! -e /proc/$pid || $listeners == *"pid=$pid,"* ]] || return 1
  done
}

# Usage: wait_for_status RAMVAULT
wait_for_status() {
  wait_until are_running_hosts_listening
  wait_until "$1" status
}

# Usage: upgrade_hosts RAMVAULT
# A signal takes the place of `systemctl restart`.
upgrade_hosts() {
  local name
  for name in "${host_names[@]}"; do
    "$1" check-restart "$name" --margin 1
    kill "${host_pids[$name]}"
    wait "${host_pids[$name]}" || true
    start_host "$1" "$name"
    wait_for_status "$1"
  done
}

# An enclave has an abstract socket in this network namespace. One of 0.1.0 shows only in the PID namespace.
has_no_enclave() {
  ! grep --quiet ' @ramvault/[0-9a-f]*/[0-9]' /proc/net/unix &&
    ! grep --quiet --no-messages '^ramvault-encl' /proc/[0-9]*/comm
}

# Usage: erase_volume RAMVAULT [OPTION...]
erase_volume() {
  "$1" down --yes "${@:2}" || fail_check "\`$1 down\` exited with $?"
  wait_until has_no_enclave
}

# Usage: start_hosts RAMVAULT [CONTROL_KEY_FILE]
# Sets `host_names`.
start_hosts() {
  create_directory "$1" operator
  local index name control_file=${2:-control.pub}
  host_names=()
  echo 'format_version = 1' >operator/hosts.toml
  for ((index = 1; index <= HOST_COUNT; index++)); do
    host_names+=("h$index")
    printf '[[host]]\nname = "h%s"\ndomain = "d%s"\naddress = "127.0.0.%s:7400"\nports = [7401, 7500]\n' \
      "$index" $(((index - 1) % DOMAIN_COUNT + 1)) "$index" >>operator/hosts.toml
  done
  for name in "${host_names[@]}"; do
    install -D -m 0600 -t "$name/keys" operator/keys/{platform.key,"$control_file"}
    cp operator/hosts.toml "$name"
    start_host "$1" "$name"
  done
}

# Usage: query_status JQ_FILTER
query_status() {
  jq --exit-status "$1" < <("$new" status --json)
}

# Usage: kill_members RAMVAULT JQ_FILTER
kill_members() {
  local pids
  wait_until "$1" status --json
  mapfile -t pids < <(jq "$2" wait.log)
  # Stopping all first keeps one from being replaced before the next is killed.
  kill -STOP "${pids[@]}"
  kill -KILL "${pids[@]}"
}

# Usage: kill_host NAME
kill_host() {
  local enclave_pids
  mapfile -t enclave_pids < <("$new" status --json | jq --arg name "$1" '.arrays[].members[] | select(.host == $name).pid' | sort -u)
  kill -KILL "${host_pids[$1]}" "${enclave_pids[@]}"
  wait "${host_pids[$1]}" || true
}

# Usage: rotate_control_key RAMVAULT
rotate_control_key() {
  local name
  "$1" rotate-key
  for name in "${host_names[@]}"; do
    cp operator/keys/control.pub "$name/keys"
    rm --force "$name/keys/control.key"
    "$1" restart-host "$name"
  done
}
