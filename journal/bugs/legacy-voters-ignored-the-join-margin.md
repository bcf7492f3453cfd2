# Voters of 0.1.0 ignored the margin for a silent member

**Found by** a model's review of the documents.

**How it showed.** Reproduced with mock hosts: with 3 members paused, `move` moved one of them although the margin was 1. Voters of 0.1.0 admit its blank successor regardless.

**Cause.** The command checked only that a healthy array would have the margin, and left the rest to the members.

**Fix.** Where no prefill is possible, the command moves a silent member only while the status shows the margin. The status also counts a member of 0.1.0 that has damaged sectors as down, which its peers cannot learn from it.

**What remains.** A fault between that check and the join is not seen. Voters of 0.1.0 check no margin, and any of them can decide the record, so no newer code can refuse for them.

**Test.** `a_silent_member_among_legacy_voters_moves_only_with_the_margin`.

A newer member that leaves [reads the cells of its older peers](leave-ignored-damage-found-by-its-level.md) itself, so a damaged one counts as down: `a_damaged_member_of_version_1_counts_as_down`.
