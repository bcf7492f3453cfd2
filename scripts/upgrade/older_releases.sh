#!/usr/bin/env bash
# The checks that take volumes of releases 0.1.0 and 0.2.0 through 0.3.0, `old`, to `new`.
# shellcheck source=scripts/upgrade/fixtures.sh
source "${BASH_SOURCE%/*}/fixtures.sh"
: "${release_1:?}" "${release_2:?}"

DISCARDED_SECTOR=7
# The first of the sectors that are never written.
UNWRITTEN_SECTOR=$((SECTOR_COUNT - 8))
# Under a daemon of these releases, `upgrade` waits for a scrub pass, which takes 15 minutes by default.
VOLUME_OPTIONS=(--arrays 3 --sectors "$SECTOR_COUNT" --enclave initial-enclave --scrub-seconds 5)

# Usage: fill_volume SIGNER
fill_volume() {
  head --bytes=$((UNWRITTEN_SECTOR * 4096)) /dev/urandom >random.img
  run_with_nbd "$1" qemu-img convert -n -f raw -O raw random.img "$NBD_URL"
  # A single write stays in a line of the cache array.
  echo counter=7 | "$1" write --force 1
  "$1" discard --force "$DISCARDED_SECTOR"
  copy_volume "$1" expected.img
}

# Upgrades the enclaves to the new release, and compares every sector with `expected.img`.
upgrade_and_verify() {
  upgrade_enclaves "$new" "$new" 3
  copy_volume "$new" upgraded.img
  cmp expected.img upgraded.img
  # An image has zeros for both.
  "$new" read --force "$DISCARDED_SECTOR" 2>&1 >/dev/null | grep discarded
  "$new" read --force "$UNWRITTEN_SECTOR" 2>&1 >/dev/null | grep --extended-regexp 'never|unwritten'
  erase_volume "$new" --force
}

# Usage: expect_volume_refusal STEP
# The new commands and the new daemon refuse the volume, and the previous release then still has every member.
expect_volume_refusal() {
  local pids
  pids=$("$old" status --json | jq '[.arrays[].members[].pid]')
  cp "$new-enclave" refused-enclave
  "$old" sign refused-enclave --release 3
  expect_refusal "$1" "$new" upgrade refused-enclave
  kill "${host_pids[h1]}"
  wait "${host_pids[h1]}" || true
  expect_refusal "$1" timeout "$TIMEOUT_SECONDS" "$new" host --dir h1 --name h1
  start_host "$old" h1
  wait_until "$old" status --json
  [[ $(jq '[.arrays[].members[].pid]' wait.log) == "$pids" ]] || fail_check "a refused upgrade ended a member"
}

# Makes a new local cluster of the previous release the current one.
create_target() {
  create_directory "$old" target
  "$old" up "${VOLUME_OPTIONS[@]}"
}

migrate_and_verify() {
  expect_refusal migrate "$new" read --force 1
  expect_volume_refusal migrate
  create_target
  "$old" migrate --force --dir operator --to target
  "$old" down --dir operator --yes
  upgrade_and_verify
}

# Its control key is shared, and its cache array has spares and no labels.
check_release_1() {
  start_hosts "$release_1" control.key
  wait_until "$release_1" create "${VOLUME_OPTIONS[@]}"
  fill_volume "$release_1"
  upgrade_enclaves "$old" "$old" 2
  upgrade_hosts "$old"
  expect_refusal rotate-key "$new" status
  rotate_control_key "$old"
  migrate_and_verify
}

# Usage: upgrade_from_release_2 [CREATE_OPTION...]
upgrade_from_release_2() {
  start_hosts "$release_2"
  wait_until "$release_2" create "${VOLUME_OPTIONS[@]}" "$@"
  fill_volume "$release_2"
  upgrade_hosts "$old"
  upgrade_enclaves "$old" "$old" 2
}

check_release_2() {
  upgrade_from_release_2
  upgrade_hosts "$new"
  upgrade_and_verify
}

check_release_2_without_cache() {
  upgrade_from_release_2 --no-cache
  migrate_and_verify
}

# The recipe of docs/upgrade.md for a volume that `migrate` refuses.
check_lost_home_without_cache() {
  local sector lost_count
  create_directory "$old" source
  "$old" up "${VOLUME_OPTIONS[@]}" --no-cache
  fill_volume "$old"
  kill_members "$old" '.arrays[1].members[:4][].pid'
  wait_until is_home_lost
  create_target
  "${old%/*}/copy_readable_sectors" source target >lost-sectors.txt
  lost_count=$(wc --lines <lost-sectors.txt)
  ((lost_count == SECTOR_COUNT / 3 || lost_count == SECTOR_COUNT / 3 + 1)) ||
    fail_check "$lost_count sectors are lost, expected a third of $SECTOR_COUNT"
  while read -r sector; do
    echo "write -q -z $((sector * 4096)) 4096"
    if ((sector == UNWRITTEN_SECTOR)); then UNWRITTEN_SECTOR=$((sector + 1)); fi
  done <lost-sectors.txt >zero-commands.txt
  qemu-io -f raw expected.img <zero-commands.txt >/dev/null
  "$old" down --dir source --yes --force
  upgrade_and_verify
}

is_home_lost() {
  jq --exit-status '.arrays[1].state == "lost"' < <("$old" status --json)
}
