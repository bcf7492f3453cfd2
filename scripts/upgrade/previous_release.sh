#!/usr/bin/env bash
# The checks of release 0.3.0, `old`, against `new`.
# shellcheck source=scripts/upgrade/fixtures.sh
source "${BASH_SOURCE%/*}/fixtures.sh"

upgrade_enclaves_first() {
  upgrade_enclaves "$new" "$new" 2 --keep-min-release
  refuse_conversion 'needs release 0.4.0 or later on host'
  refuse_addition 'needs release 0.4.0 or later on host'
  upgrade_hosts "$new"
}

# The order of docs/upgrade.md, but the signer is still old.
upgrade_hosts_first() {
  upgrade_hosts "$new"
  refuse_conversion 'admits release 0.3.0'
  refuse_addition 'an enclave of release 0.3.0'
  expect_refusal 'a signer of release 0.3.0 is connected' upgrade_enclaves "$new" "$new" 2
  query_status 'all(.arrays[].members[]; .release == 2 and .min_release == 1)' >/dev/null
}

# `status` succeeds only once every slot of the dead host has a voter on a standby.
heal_dead_host() {
  "$new" assign-standbys --grace-seconds 1
  kill_host h1
  wait_until "$new" status
  start_host "$new" h1
  wait_until query_status 'all(.arrays[].standbys[]; .is_free)'
  wait_until "$new" status
}

# Only the record format that the upgrade sets permits a majority seal.
recover_cache_array() {
  copy_volume "$new" before-loss.img
  kill_members "$new" '.arrays[-1].members[:6][].pid'
  wait_until "$new" status
  copy_volume "$new" after-loss.img
  cmp before-loss.img after-loss.img
}

# The kill comes during the first rounds.
convert_with_interruption() {
  "$new" convert &
  local pid=$!
  wait_until query_status '[.arrays[].members[].address] | unique | length < 36'
  kill "$pid"
  wait "$pid" || true
  "$new" convert --timeout-seconds "$TIMEOUT_SECONDS"
}

refuse_conversion() {
  if "$new" convert 2>convert.log; then fail_check "\`convert\` succeeded, expected: $1"; fi
  grep --quiet "$1" convert.log || fail_check "expected '$1' in: $(<convert.log)"
}

refuse_addition() {
  if "$new" create --dir added --hosts-from "$RAMVAULT_DIR" 2>add.log; then fail_check "\`create\` succeeded, expected: $1"; fi
  grep --quiet "$1" add.log || fail_check "expected '$1' in: $(<add.log)"
}

# Neither the old commands, with a layout from before the addition, nor an old daemon harm either volume.
add_volume() {
  local arguments
  cp --archive "$RAMVAULT_DIR" stale
  "$new" create --dir added --hosts-from "$RAMVAULT_DIR" --sectors 64
  echo second | "$new" write --dir added 1
  kill "${host_pids[h1]}"
  wait "${host_pids[h1]}" || true
  start_host "$old" h1
  for arguments in 'down --yes --force' rotate-key assign-standbys; do
    # shellcheck disable=SC2086
    if "$old" $arguments --dir stale; then fail_check "the old \`$arguments\` succeeded"; fi
  done
  if "$old" down --yes --force --dir added; then fail_check "the old \`down\` succeeded for the added volume"; fi
  kill "${host_pids[h1]}"
  wait "${host_pids[h1]}" || true
  start_host "$new" h1
  wait_for_status "$new"
  wait_until "$new" status --dir added
  [[ $("$new" read --dir added 1 | head -n 1) == second ]] || fail_check "the added volume lost its sector"
  "$new" down --dir added --yes
}

convert_volume() {
  run_under_load "$new" convert_with_interruption
  query_status '[.arrays[].members[].pid] | unique | length == 13' >/dev/null
  copy_volume "$new" converted.img
  cmp --ignore-initial=$((LOAD_SECTOR_COUNT * 4096)) initial.img converted.img
}

# Usage: upgrade_deployment UPGRADE_FUNCTION
upgrade_deployment() {
  start_hosts "$old"
  wait_until "$old" create --arrays 2 --sectors "$SECTOR_COUNT" --enclave initial-enclave
  "$old" bench --seconds 0 >/dev/null
  copy_volume "$old" initial.img

  run_under_load "$old" "$1"

  # `bench` checks only its own writes, so the images show that the signers agree on every sector.
  copy_volume "$old" old-signer.img
  copy_volume "$new" new-signer.img
  cmp old-signer.img new-signer.img
  cmp --ignore-initial=$((LOAD_SECTOR_COUNT * 4096)) initial.img new-signer.img
  run_under_load "$new" upgrade_enclaves "$new" "$new" 2
  "$new" status --json | jq --exit-status 'all(.arrays[].members[]; .release == 2 and .min_release == 2)' >/dev/null
  run_under_load "$new" expect_refusal 'protocol version' "$old" read --force 1
  run_under_load "$new" rotate_control_key "$new"
  run_under_load "$new" heal_dead_host
  recover_cache_array
  convert_volume
  run_under_load "$new" heal_dead_host
  run_under_load "$new" add_volume
  if has_no_enclave; then fail_check "the running enclaves are not found, so their erasure cannot be checked"; fi
  erase_volume "$new"
}

check_hosts_first() {
  upgrade_deployment upgrade_hosts_first
}

check_enclaves_first() {
  upgrade_deployment upgrade_enclaves_first
}

# Usage: heal_between_releases NAME...
# These hosts get the new daemon, and the others keep the old one. h1 to h5 are the new daemons' controllers.
heal_between_releases() {
  local name
  host_names=("$@")
  upgrade_hosts "$new"
  for name in h1 h7; do
    kill_host "$name"
    wait_until "$new" status
    start_host "$new" "$name"
    wait_until query_status 'all(.arrays[].standbys[]; .is_free)'
    wait_until "$new" status
  done
}

# Usage: upgrade_some_hosts NAME...
upgrade_some_hosts() {
  start_hosts "$old"
  wait_until "$old" create --arrays 2 --sectors "$SECTOR_COUNT" --grace-seconds 2 --enclave initial-enclave
  "$old" bench --seconds 0 >/dev/null
  run_under_load "$old" heal_between_releases "$@"
  erase_volume "$new" --force
}

check_healing_with_new_controllers() {
  upgrade_some_hosts h1 h2 h3 h4 h5
}

check_healing_with_old_controllers() {
  upgrade_some_hosts h6 h7
}

# The new daemons have too few slots to tell from their own reports that a host is dead.
check_healing_with_only_new_standby_hosts() {
  local HOST_COUNT=15 DOMAIN_COUNT=15 dead_host
  start_hosts "$old"
  wait_until "$old" create --arrays 1 --sectors 64 --standbys 1 --grace-seconds 2 --enclave initial-enclave
  wait_until "$new" status --json
  mapfile -t host_names < <(jq --raw-output '[.arrays[].standbys[].host] | unique[]' wait.log)
  dead_host=$(jq --raw-output '[.arrays[0].members[].host] - [.arrays[].standbys[].host] | .[0]' wait.log)
  upgrade_hosts "$new"
  kill_host "$dead_host"
  wait_until "$new" status
  start_host "$old" "$dead_host"
  wait_until query_status 'all(.arrays[].standbys[]; .is_free)'
  wait_for_status "$new"
  erase_volume "$new" --force
}

# Only old daemons can ask the live member of `silent_host`, which must not get the home's only standby.
check_surveys_by_old_daemons() {
  local HOST_COUNT=15 DOMAIN_COUNT=15 dead_host silent_host
  start_hosts "$old"
  wait_until "$old" create --arrays 1 --sectors 64 --standbys 1 --grace-seconds 2 --enclave initial-enclave
  wait_until "$new" status --json
  mapfile -t host_names < <(jq --raw-output '.arrays[0].standbys[].host' wait.log)
  silent_host=$(jq --raw-output '[.arrays[0].members[].host] - [.arrays[].standbys[].host] | .[0]' wait.log)
  dead_host=$(jq --raw-output '[.arrays[0].members[].host] - [.arrays[].standbys[].host] | .[-1]' wait.log)
  upgrade_hosts "$new"
  kill -KILL "${host_pids[$silent_host]}"
  wait "${host_pids[$silent_host]}" || true
  kill_host "$dead_host"
  wait_until query_status "all(.arrays[0].members[]; .state == \"voter\" and .host != \"$dead_host\")"
  start_host "$old" "$silent_host"
  start_host "$old" "$dead_host"
  wait_until query_status 'all(.arrays[].standbys[]; .is_free)'
  wait_for_status "$new"
  erase_volume "$new" --force
}

# The order of docs/upgrade.md.
check_signer_first() {
  start_hosts "$old"
  wait_until "$old" create --arrays 2 --sectors "$SECTOR_COUNT" --enclave initial-enclave
  "$old" bench --seconds 0 >/dev/null
  copy_volume "$old" initial.img
  run_under_load "$old" upgrade_hosts "$new"
  run_under_load "$new" upgrade_enclaves "$new" "$new" 2
  query_status 'all(.arrays[].members[]; .release == 2 and .min_release == 2)' >/dev/null
  copy_volume "$new" upgraded.img
  cmp --ignore-initial=$((LOAD_SECTOR_COUNT * 4096)) initial.img upgraded.img
  erase_volume "$new"
}

# Only h1 has the new daemon, which adopts a hung member. An old daemon reports its replacement.
check_move_of_hung_member() {
  local pid
  start_hosts "$old"
  wait_until "$old" create --arrays 1 --sectors 64 --standbys 0 --grace-seconds 1 --enclave initial-enclave
  wait_until "$new" status --json
  pid=$(jq 'first(.arrays[0].members[] | select(.host == "h1")).pid' wait.log)
  kill -STOP "$pid"
  kill "${host_pids[h1]}"
  wait "${host_pids[h1]}" || true
  start_host "$new" h1
  wait_until query_status 'all(.hosts[]; .error == null)'
  "$new" move --from h1 --margin 0 --timeout-seconds "$TIMEOUT_SECONDS"
  erase_volume "$new" --force
}

# Returns once the hosts have the new daemon, the enclaves are still old, and h1 is dead and has no slot in the layout.
retire_first_host() {
  start_hosts "$old"
  wait_until "$old" create --arrays 1 --sectors 64 --standbys 0 --enclave initial-enclave
  upgrade_hosts "$new"
  kill_host h1
  "$new" move --from h1 --dead --timeout-seconds "$TIMEOUT_SECONDS"
}

# Usage: boot_retired_host RAMVAULT
# h1 reaches no daemon, and the member of its former slot is dead. That slot must stay down until the daemons return.
boot_retired_host() {
  local name pid slot log_path=h1/hosts/h1/host.log
  slot=$(jq '.arrays[0].members | map(.host) | index("h1")' h1/hosts/h1/state.json)
  pid=$(query_status ".arrays[0].members[$slot].pid")
  for name in "${host_names[@]:1}"; do
    kill "${host_pids[$name]}"
    wait "${host_pids[$name]}" || true
  done
  kill -KILL "$pid"
  : >"$log_path"
  start_host "$1" h1
  wait_until grep --quiet assigned "$log_path"
  # Longer than a lease. An enclave that may join does so within about 2 s.
  sleep 12
  if grep --quiet role=Voter "$log_path"; then fail_check "the retired host h1 has a voter"; fi
  for name in "${host_names[@]:1}"; do
    start_host "$new" "$name"
  done
  wait_for_status "$new"
}

check_retired_host_beside_old_enclaves() {
  retire_first_host
  boot_retired_host "$new"
  erase_volume "$new" --force
}

# h1 and h8 share a domain. While h1 may come back with the layout that it had, that domain gains no slot or standby.
check_retired_host_keeps_its_capacity() {
  local HOST_COUNT=8
  start_hosts "$old"
  wait_until "$old" create --arrays 1 --sectors 64 --standbys 0 --enclave initial-enclave
  upgrade_hosts "$new"
  kill_host h1
  "$new" move --from h1 --dead --to h3 --to h4 --to h5 --timeout-seconds "$TIMEOUT_SECONDS"
  expect_refusal 'host h1 has not confirmed' "$new" move --from h2 --to h8 --margin 0
  "$new" assign-standbys --standbys 3
  query_status '[.arrays[].standbys[] | .host] | length > 0 and all(. != "h8")' >/dev/null
  cp operator/hosts.toml hosts.toml
  sed --in-place 2,6d operator/hosts.toml
  expect_refusal 'host h1 has not confirmed' "$new" move --from h2 --to h8 --margin 0
  cp hosts.toml operator/hosts.toml
  start_host "$new" h1
  wait_until query_status 'all(.hosts[]; .error == null)'
  "$new" move --from h2 --to h8 --margin 0 --timeout-seconds "$TIMEOUT_SECONDS"
  erase_volume "$new" --force
}

# h1 and h14 share a domain, and h14 has a standby already.
check_frozen_domain_keeps_its_standby_count() {
  local HOST_COUNT=14 DOMAIN_COUNT=13 initial_count filter='[.arrays[0].standbys[] | select(.host == "h14")] | length'
  start_hosts "$old"
  wait_until "$old" create --arrays 1 --sectors 64 --standbys 6 --enclave initial-enclave
  upgrade_hosts "$new"
  initial_count=$(query_status "$filter | select(. > 0)")
  kill_host h1
  "$new" move --from h1 --dead --to h2 --to h3 --timeout-seconds "$TIMEOUT_SECONDS"
  expect_refusal 'host h1 has not confirmed' "$new" move --from h4 --to h14 --margin 0
  "$new" assign-standbys --standbys 6
  query_status "$filter <= $initial_count" >/dev/null || fail_check "h14 has more than $initial_count standbys of array 0"
  start_host "$new" h1
  wait_until query_status 'all(.hosts[]; .error == null)'
  erase_volume "$new" --force
}

# Usage: has_logged_voter NAME
has_logged_voter() {
  grep --quiet role=Voter "$1/hosts/$1/host.log"
}

# The enclaves are still old, so each replacement needs a lease.
check_crash_while_other_daemons_are_down() {
  local name pid
  start_hosts "$old"
  wait_until "$old" create --arrays 1 --sectors 64 --standbys 0 --enclave initial-enclave
  upgrade_hosts "$new"
  pid=$(query_status 'first(.arrays[0].members[] | select(.host == "h1")).pid')
  for name in "${host_names[@]:1}"; do
    kill "${host_pids[$name]}"
    wait "${host_pids[$name]}" || true
  done
  : >h1/hosts/h1/host.log
  kill -KILL "$pid"
  wait_until has_logged_voter h1
  for name in "${host_names[@]:1}"; do
    start_host "$new" "$name"
  done
  wait_for_status "$new"
  erase_volume "$new" --force
}

# h1 is paused instead of dead, so it sees its members exit. Their replacements at first have only the initial record,
# which lists those members.
check_retired_host_that_saw_its_members_exit() {
  local name own_pids replacement_pid other_pids slot log_path=h1/hosts/h1/host.log
  start_hosts "$old"
  wait_until "$old" create --arrays 1 --sectors 64 --standbys 0 --enclave initial-enclave
  upgrade_hosts "$new"
  slot=$(jq '.arrays[0].members | map(.host) | index("h1")' h1/hosts/h1/state.json)
  mapfile -t own_pids < <(query_status '.arrays[].members[] | select(.host == "h1").pid')
  kill -STOP "${host_pids[h1]}"
  kill -KILL "${own_pids[@]}"
  "$new" move --from h1 --dead --timeout-seconds "$TIMEOUT_SECONDS"

  replacement_pid=$(query_status ".arrays[0].members[$slot].pid")
  mapfile -t other_pids < <(query_status ".arrays[].members[].pid | select(. != $replacement_pid)")
  for name in "${host_names[@]:1}"; do
    kill "${host_pids[$name]}"
    wait "${host_pids[$name]}" || true
  done
  kill -KILL "$replacement_pid"
  kill -STOP "${other_pids[@]}"
  : >"$log_path"
  kill -CONT "${host_pids[h1]}"
  wait_until grep --quiet assigned "$log_path"
  # Several lease checks.
  sleep 2
  kill -CONT "${other_pids[@]}"
  # Longer than a lease.
  sleep 12
  if grep --quiet role=Voter "$log_path"; then fail_check "the retired host h1 has a voter"; fi
  for name in "${host_names[@]:1}"; do
    start_host "$new" "$name"
  done
  wait_for_status "$new"
  erase_volume "$new" --force
}

# The votes are those that a command leaves if it is killed between its `Accept` and its publication.
check_healing_after_interrupted_command() {
  local name
  start_hosts "$old"
  wait_until "$old" create --arrays 1 --sectors 64 --grace-seconds 1 --enclave initial-enclave
  for name in "${host_names[@]}"; do
    kill "${host_pids[$name]}"
    wait "${host_pids[$name]}" || true
    jq '{round: 1, proposer_id: 1} as $ballot | {format_version, base_generation: .generation, is_recovering: false,
      promised: $ballot, accepted: {ballot: $ballot, layout: (.generation += 1)}}' \
      "$name/hosts/$name/state.json" >"$name/hosts/$name/votes.json"
    start_host "$new" "$name"
  done
  wait_for_status "$new"
  kill_host h1
  wait_until "$new" status
  jq --exit-status '.accepted != null' h2/hosts/h2/votes.json >/dev/null || fail_check "h2 has no accepted proposal"
  start_host "$new" h1
  wait_for_status "$new"
  erase_volume "$new" --force
}

# The arrays still admit the old release, as the rollback shows.
check_retired_old_host_beside_new_enclaves() {
  retire_first_host
  sign_enclave "$new" enclave-2 2
  "$new" upgrade enclave-2 --keep-min-release --margin 2 --timeout-seconds "$TIMEOUT_SECONDS"
  boot_retired_host "$old"
  "$new" upgrade initial-enclave --margin 2 --timeout-seconds "$TIMEOUT_SECONDS"
  erase_volume "$new" --force
}

# Usage: corrupt_cells PID
# Overwrites part of one cell in each scrub range of 128. The table is the writable mapping that no core dump includes.
corrupt_cells() {
  local table_address index cell_bytes=448
  table_address=$(awk -F- '/^[0-9a-f]+-/ { start = $1 } /^VmFlags:.* wr.* dd/ { print "0x" start; exit }' "/proc/$1/smaps")
  for ((index = 0; index < SECTOR_COUNT; index += 128)); do
    printf corrupt | dd of="/proc/$1/mem" seek=$((table_address + index * cell_bytes + 100)) oflag=seek_bytes \
      conv=notrunc status=none
  done
}

# The same cells of 3 members are corrupt when the upgrade starts.
check_unreported_damage() {
  local pid
  start_hosts "$old"
  wait_until "$old" create --arrays 1 --sectors "$SECTOR_COUNT" --enclave initial-enclave --scrub-seconds 20
  "$old" bench --seconds 0 --write-routing always-direct >/dev/null
  copy_volume "$old" initial.img
  # A member stops first on a host without memory for a successor.
  sed --in-place '/^name = /a memory_mib = 1' h?/hosts.toml
  upgrade_hosts "$new"
  wait_until "$new" status --json
  for pid in $(jq '.arrays[0].members[-3:][].pid' wait.log); do
    corrupt_cells "$pid"
  done
  upgrade_enclaves "$new" "$new" 2
  copy_volume "$new" upgraded.img
  cmp initial.img upgraded.img
  erase_volume "$new" --force
}

# Usage: upgrade_local_cluster HOST_AND_SIGNER OPERATOR
upgrade_local_cluster() {
  create_directory "$old" local
  local layout_options=()
  # The enclave of the previous release has one member.
  [[ $1 == "$old" ]] || layout_options=(--members-per-enclave 1)
  "$1" up --arrays 2 --sectors "$SECTOR_COUNT" --enclave initial-enclave "${layout_options[@]}"
  "$1" bench --seconds 0 >/dev/null
  run_under_load "$1" upgrade_enclaves "$2" "$new" 2 --keep-min-release
  # The other release's signer reads and checks every sector that the first one wrote.
  "$2" bench --op read --seconds 0 --verify >/dev/null
  # Whichever release the command and the host have, the enclaves do not disconnect a signer of 0.3.0.
  run_with_nbd "$old" expect_refusal 'did not raise\|0.3.0 is connected' "$2" upgrade enclave-2 --timeout-seconds 5
  run_under_load "$new" upgrade_enclaves "$2" "$new" 2
  erase_volume "$2"
}

check_new_operator() {
  upgrade_local_cluster "$old" "$new"
}

check_old_operator() {
  upgrade_local_cluster "$new" "$old"
}
