#!/usr/bin/env bash
# The checks that take volumes and backups of release 0.4.0, `release_4`, to `new`.
# shellcheck source=scripts/upgrade/fixtures.sh
source "${BASH_SOURCE%/*}/fixtures.sh"
: "${release_4:?}"

# Usage: export_backup SIGNER
export_backup() {
  "$1" export --force --recipient identity.pub --output backups
}

# Writes a chain with an increment to `backups`, a copy of it to `released-backups`, and its content to `initial.img`.
write_released_backups() {
  "$release_4" backup-key identity >/dev/null
  "$release_4" volume-key >volume.pub
  export_backup "$release_4"
  "$release_4" bench --force --rate 200 --seconds 1 >/dev/null
  export_backup "$release_4"
  cp --archive backups released-backups
  copy_volume "$release_4" initial.img
}

# The new signer continues the chain of release 0.4.0, and restores a home from it after a fourth loss.
restore_home_in_place() {
  export_backup "$new"
  kill_members "$new" '.arrays[0].members[:4][].pid'
  wait_until query_status '.arrays[0].state == "recoverable"'
  "$new" recover --all --yes
  wait_until query_status 'all(.arrays[].members[]; .state == "voter")'
  "$new" restore backups --identity identity
  copy_volume "$new" restored.img
  cmp upgraded.img restored.img
}

restore_released_backups() {
  create_directory "$new" restored
  sign_enclave "$new" restored-enclave 2
  "$new" up --restore-from volume.pub --arrays 1 --sectors "$SECTOR_COUNT" --enclave restored-enclave
  "$new" restore released-backups --identity identity --volume-key volume.pub --min-release 2 --to "$RAMVAULT_DIR" --yes
  "$new" list-unverified >unverified.txt
  "$new" accept --list unverified.txt
  expect_refusal 'this signer would end them' timeout "$TIMEOUT_SECONDS" "$new" nbd --socket refused.socket
  NBD_OPTION=--no-backups copy_volume "$new" restored.img
  cmp initial.img restored.img
  erase_volume "$new" --force
}

upgrade_hosts_and_enclaves() {
  upgrade_hosts "$new"
  upgrade_enclaves "$new" "$new" 2
}

# Usage: upgrade_from_release_4 SIGNER [CREATE_OPTION...]
# SIGNER serves the load during the upgrade.
upgrade_from_release_4() {
  start_hosts "$release_4"
  wait_until "$release_4" create --arrays 2 --sectors "$SECTOR_COUNT" --enclave initial-enclave "${@:2}"
  # Its test of the ports fails now and then, and changes nothing then.
  wait_until "$release_4" create --dir added --hosts-from "$RAMVAULT_DIR" --arrays 1 --sectors 64 "${@:2}"
  echo second | "$release_4" write --dir added 1
  "$release_4" bench --seconds 0 >/dev/null
  write_released_backups

  run_under_load "$1" upgrade_hosts_and_enclaves

  query_status 'all(.arrays[].members[]; .release == 2 and .min_release == 2)' >/dev/null
  copy_volume "$release_4" released-signer.img
  copy_volume "$new" upgraded.img
  cmp released-signer.img upgraded.img
  cmp --ignore-initial=$((LOAD_SECTOR_COUNT * 4096)) initial.img upgraded.img
  [[ $("$new" read --dir added 1 | head -n 1) == second ]] || fail_check "the added volume lost its sector"
  "$new" down --dir added --yes
  restore_home_in_place
  erase_volume "$new" --force
  restore_released_backups
}

check_release_4_with_shared_enclaves() {
  upgrade_from_release_4 "$release_4"
}

check_release_4_with_dedicated_enclaves() {
  upgrade_from_release_4 "$new" --members-per-enclave 1
}

refuse_old_signer() {
  expect_refusal 'a signer of release 0.3.0 is connected' "$new" convert
  expect_refusal 'a signer of release 0.3.0 is connected' upgrade_enclaves "$new" "$new" 3
  query_status 'all(.arrays[].members[]; .release == 2)' >/dev/null
}

# Release 0.4.0 has raised `min_release` beside a signer of 0.3.0, so no sector has a header.
check_release_4_with_signer_of_release_3() {
  start_hosts "$old"
  wait_until "$old" create --arrays 2 --sectors "$SECTOR_COUNT" --enclave initial-enclave
  "$old" bench --seconds 0 >/dev/null
  upgrade_hosts "$release_4"
  upgrade_enclaves "$release_4" "$release_4" 2
  copy_volume "$old" initial.img
  upgrade_hosts "$new"
  run_under_load "$old" refuse_old_signer
  run_under_load "$new" upgrade_enclaves "$new" "$new" 3
  copy_volume "$new" upgraded.img
  cmp --ignore-initial=$((LOAD_SECTOR_COUNT * 4096)) initial.img upgraded.img
  "$new" backup-key identity >/dev/null
  restore_home_in_place
  erase_volume "$new" --force
}

# The signer attaches to members that cannot keep its backup record, and keeps running while they are replaced.
check_backup_record_reaches_upgraded_members() {
  start_hosts "$release_4"
  wait_until "$release_4" create --arrays 1 --sectors 64 --enclave initial-enclave
  "$new" backup-key identity >/dev/null
  install -D -m 0600 -t other-machine "$RAMVAULT_DIR/credential"
  "$new" serve --socket first.socket --backup-recipient identity.pub --backup-dir backups &
  local server_pid=$!
  wait_until is_signer_connected "$new"
  upgrade_hosts_and_enclaves
  kill "$server_pid"
  wait "$server_pid"
  expect_refusal 'this signer would end them' timeout "$TIMEOUT_SECONDS" "$new" serve --socket second.socket \
    --credential other-machine/credential --addresses "$RAMVAULT_DIR/addresses.json"
  erase_volume "$new"
}
