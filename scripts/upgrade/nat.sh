#!/usr/bin/env bash
# The check of a revert to release 0.4.0, `release_4`, behind NAT.
# shellcheck source=scripts/upgrade/fixtures.sh
source "${BASH_SOURCE%/*}/fixtures.sh"
: "${release_4:?}"

GATEWAY_IP=127.0.1.1
# The group of the processes of h1, by which the gateway recognizes their packets.
NAT_GROUP_ID=7400

# Starts five hosts. The gateway of h1 does not route its packets back to it, but to an unused address.
start_hosts_with_nat() {
  nft "add table ip nat; add chain ip nat output { type nat hook output priority -100; };
    add rule ip nat output ip daddr $GATEWAY_IP meta skgid $NAT_GROUP_ID dnat to 127.0.2.1;
    add rule ip nat output ip daddr $GATEWAY_IP dnat to 127.0.0.1"
  create_directory "$new" operator
  local index
  echo 'format_version = 1' >operator/hosts.toml
  for index in {1..5}; do
    printf '[[host]]\nname = "h%s"\ndomain = "d%s"\naddress = "127.0.0.%s:7400"\nports = [7401, 7500]\n' \
      "$index" "$index" "$index"
    ((index > 1)) || echo "advertised_address = \"$GATEWAY_IP:7400\""
  done >>operator/hosts.toml
  for index in {1..5}; do
    install -D -m 0600 -t "h$index/keys" operator/keys/{platform.key,control.pub}
    cp operator/hosts.toml "h$index"
    setpriv --regid $((index == 1 ? NAT_GROUP_ID : 0)) --clear-groups "$new" host --dir "h$index" --name "h$index" &
    host_pids[h$index]=$!
  done
  wait_until are_running_hosts_listening
}

# A slow machine can stop the command for another cause, and the next call then continues it.
has_revert_ended_or_stalled_behind_nat() {
  if "$new" upgrade enclave-1 --margin 2 --timeout-seconds 5 2>revert.log; then touch revert.done; fi
  cat revert.log
  [[ -e revert.done ]] || grep --quiet 'on host h1 has not left for its successor, which has 0%' revert.log
}

# Open bug, and so expected to fail (journal/bugs/successor-dialed-its-incumbent-through-nat.md).
check_revert_to_release_4_behind_nat() {
  start_hosts_with_nat
  sign_enclave "$release_4" enclave-1 1
  wait_until "$new" create --arrays 1 --sectors 64 --enclave enclave-1
  upgrade_enclaves "$new" "$new" 2 --margin 2 --keep-min-release
  wait_until has_revert_ended_or_stalled_behind_nat
  [[ ! -e revert.done ]] || fail_check "the revert was expected to fail; remove it from the README's known issues"
  echo "expected failure: $(<revert.log)"
}
