# A lost array took the standbys of its group

**Found by** a model tester of the hosts.

**How it showed.** A volume lost a home, and its replacement joined the same enclaves. After a machine's death the new volume stayed at 12 voters, while `status` reported 9 free standbys.

**Cause.** The controller started a standby for each dead slot of the lost array, and another one whenever that stalled. A standby serves one slot index of its whole group, but `is_free` looked at one array.

**Fix.** The controller counts the slots whose members are reported or answered the last survey. An array that provably lacks a read quorum gets only the standbys that the others use anyway, if another array of the group provably has one. Its other candidates are cancelled, unless they have ranges. `is_free` covers all arrays.

**Failed attempts.** Denying standbys to every array without a quorum broke two tests: `recover` uses the enclaves that wait there. Counting a slot without a survey as alive let one of two equally lost arrays cancel the other's candidate, because their surveys end at different times.

**Cost.** Such an array's dead slots start to fill only once its quorum has returned. A candidate with ranges keeps its standby until the volume is erased.

**Tests.** `a_lost_array_leaves_the_standbys_to_the_other_arrays_of_its_group`, `an_array_without_a_quorum_keeps_only_the_standbys_with_ranges_until_it_regains_one` and `a_standby_that_another_array_occupies_is_not_free`.
