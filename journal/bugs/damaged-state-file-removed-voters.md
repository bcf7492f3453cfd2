# A damaged `state.json` removed a host's voters

**Found by** a model tester who worked from public failure reports.

**How it showed.** One bit flipped in a genesis or an address. At the next `restart-host` a voter wiped itself, its replacement could not join, and another machine's reboot lost the array.

**Cause.** The host applied whatever parsed. Its peers send only higher generations, so they never corrected it.

**Fix.** The host reads the file with `Layout::load` ([the operator's copy](damaged-layout-was-signed-again.md)), and takes its peers' layout if that fails.

**Test.** `a_host_replaces_a_damaged_state_file_with_the_layout_of_its_peers`.
