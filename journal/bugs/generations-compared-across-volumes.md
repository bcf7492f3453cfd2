# Generations were compared across volumes

**Found by** model testers of the transport and of migration.

**How it showed.** A host that was off during `down` kept the erased volume's layout, with a higher generation than the new volume's. A host without a state file took that layout and ended its voters. A command in a stale directory took the running volume's layout for its own.
`rotate-key` in such a directory endorsed only the erased layout, so no reinstalled host could verify the running one. A host whose `state.json` was restored from the erased volume applied it over running members.

**Cause.** Five places each picked the highest generation by themselves.

**Fix.** `layout/selection.rs` has the comparison, which looks at the volume first. Where no volume is given, it is that of the host's running members or founders, or of the directory's credential, or else the one that a majority of its own array 0 reports.
A host ignores a saved layout, and refuses an operator's, that lacks the array of a running member.

**Cost.** A reinstalled host starts nothing until other hosts with 7 of array 0's slots answer, or a command sends it the layout. Taking the volume of most answers was rejected: the only answer may be the stale host's.

**Test.** `a_host_never_takes_the_layout_of_an_erased_volume` and `a_rotation_from_the_directory_of_an_erased_volume_keeps_the_running_layout_valid`.
