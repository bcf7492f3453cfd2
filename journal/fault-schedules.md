# Fault schedules

Published attacks, bugs of other systems and this project's own, adapted to an array of 13 and scripted on the simulator's cluster. Each test
proves that it reached the situation, asserts the result, and then requires full redundancy and new commits. The cluster also
checks the protocol's invariants after every step.

```sh
cargo test -p ramvault-simulator --test schedules                                # all, in a few seconds
RAMVAULT_TRACE=1 cargo test -p ramvault-simulator --test schedules -- NAME --nocapture   # one, printing every step
```

The tests are in [`crates/ramvault-simulator/tests/schedules`](../crates/ramvault-simulator/tests/schedules).

| file | origin | test |
|---|---|---|
| `durability.rs` | Michael et al., "Recovering Shared Objects Without Stable Storage": an unstable quorum | `acks_of_members_that_restarted_in_turn_form_no_quorum` |
| `durability.rs` | BookKeeper 2612 and TigerBeetle 2767: a wiped node denies a write that it acknowledged | `blank_members_that_answer_first_cannot_deny_a_write` |
| `durability.rs` | Kafka KIP-966: the in-sync set shrinks, then loses members | `a_write_that_laggards_missed_survives_the_loss_of_three_holders` |
| `durability.rs` | MinIO 5825: a node rejoins without a write that it missed, and other nodes stop | `members_that_reconnect_as_three_others_die_still_get_the_missed_writes` |
| `durability.rs` | CCF committed an entry of an earlier term that a later leader could still overwrite | `competing_orphans_of_one_version_are_resolved_once` |
| `durability.rs` | SeaweedFS 6445: shards of a failed attempt were mixed with those of its retry | `shards_of_a_failed_attempt_never_mix_with_a_retry_of_the_same_version` |
| `durability.rs` | Ceph 22974: a shard rolled forward too far, and lost what a later rollback needed | `a_crash_during_a_refill_keeps_exactly_the_committed_prefix` |
| `durability.rs` | BookKeeper 1067: one hung node blocked recovery | `five_thousand_orphans_are_resolved_while_three_members_hang` |
| `erasure.rs` | Signal's SVR2 left old keys behind when rows moved | `a_deleted_marker_does_not_return_by_replay_or_refill` |
| `erasure.rs` | MinIO 3768 and RustFS 5692: a node that was absent during a delete kept the object | `erasure_waits_for_a_member_that_missed_the_discard` |
| `fencing.rs` | Viewstamped Replication, Paxos Made Live and JPaxos: a restarted node forgets its promise | `promises_of_members_that_restarted_in_turn_fence_nobody` |
| `fencing.rs` | Narrator's attack on ROTE: the replaced members form a parallel group | `thirteen_replaced_members_that_are_kept_alive_serve_nothing` |
| `fencing.rs` | BookKeeper 2614: a member told recovery that it lacked a write, and then acknowledged it | `a_write_that_is_one_ack_short_is_never_both_acknowledged_and_rolled_back` |
| `integrity.rs` | Jepsen's analysis of NATS 2.12.1: corruption on a minority lost writes | `a_refill_does_not_copy_a_corrupt_shard_or_version_from_its_first_source` |
| `integrity.rs` | OpenIO 2119: a rebuild gave up when one of its first sources was damaged | `a_refill_replaces_whichever_source_is_damaged` |
| `integrity.rs` | Signal's SVR2 defends against the rollback of live memory | `stale_and_misplaced_shards_with_valid_tags_are_treated_as_corrupt` |
| `integrity.rs` | HDFS-14768: a parity block of zeros was used by later rebuilds, which spread the damage | `a_zeroed_parity_shard_does_not_spread_through_later_refills` |
| `integrity.rs` | ISA-L 10: one set of survivors gave a singular matrix, and the caller returned wrong data | `every_set_of_ten_survivors_decodes` |
| `integrity.rs` | This project: a write that met a bad tag was missing from catch-up replies | `a_damaged_cell_does_not_make_a_peer_skip_a_write` |
| `old_cells.rs` | This project: old or zeroed cells on 10 members rolled a sector back | `old_cells_on_ten_members_do_not_roll_a_sector_back`, `zeroed_cells_are_not_read_as_never_written`, `old_cells_put_over_provisional_cells_do_not_roll_a_sector_back`, `a_cell_that_missed_a_write_while_damaged_stays_invalid` |
| `vacancy.rs` | This project: a partition vacated 3 slots, and one crash then lost the array | `a_healed_partition_and_one_crash_keep_an_unchanged_sector`, `a_member_that_answers_is_never_removed`, `partitions_and_clones_alone_lose_nothing` |
| `membership.rs` | "No Forking Way" (ACSAC 2023): the host starts two copies of one enclave | `two_clones_shown_to_different_halves_get_the_slot_once` |
| `membership.rs` | ROTE returns to its initial state when every platform is reset | `thirteen_blank_enclaves_refuse_instead_of_serving_empty_sectors` |
| `membership.rs` | CCF tallied votes over the union of two configurations | `overlapping_replacements_leave_one_membership_history` |
| `membership.rs` | CCF retired a node before the others knew that its retirement had committed | `service_resumes_after_a_handover_that_half_the_array_missed` |
| `refill.rs` | TAPIR 15 and etcd 10254: a blank node takes part in a quorum, or crashes on what it is sent | `a_half_refilled_member_neither_votes_nor_answers_reads` |
| `refill.rs` | Kafka KIP-903: a late "caught up" notice vouches for a replica that has since been wiped | `a_late_promotion_notice_does_not_promote_the_next_member_of_the_slot` |
| `refill.rs` | etcd 13766: data and its index were not saved together, so an update was applied twice or not at all | `repeated_and_reordered_writes_to_a_sector_under_refill_apply_once` |
| `refill.rs` | HDFS-15240: a read that had timed out wrote into a buffer that the next batch was using | `a_refill_input_that_timed_out_is_ignored_by_later_ranges` |
| `replay.rs` | Signal's SVR2 reported an error for a repeated create command, and replaced its state anyway | `replayed_attach_and_join_commands_change_nothing_in_any_state` |
| `replay.rs` | CCF: a rejection advanced the commit index, a stale one truncated committed entries, and an acknowledgment covered too much | `replies_of_an_earlier_epoch_do_not_count_for_other_data_with_the_same_version` |
| `replay.rs` | etcd 20418: a retry reused its request id, so an old reply satisfied it | `old_read_replies_satisfy_no_later_read` |
| `replay.rs` | Blockscape's double signature: its record of past signatures was too short | `a_write_replayed_after_every_log_was_trimmed_is_rejected` |
| `signers.rs` | "The Forking Way": two copies of an application spend the same state | `of_two_signers_that_read_the_same_counter_at_most_one_advances_it` |
| `signers.rs` | CCF lets a deposed leader serve stale reads | `a_paused_signer_with_a_frozen_clock_does_not_serve_its_cached_value` |
| `signers.rs` | Horcrux's double signature on Osmosis: a race between the check and the update | `of_two_conditional_writes_of_one_version_exactly_one_wins` |
| `slow_sources.rs` | This project: a stale hint released spares | `one_flipped_bit_and_three_slow_refilled_voters_keep_an_acknowledged_write` |
| `slow_sources.rs` | This project: a stale hint forced a level | `a_damaged_orphan_and_three_slow_refilled_voters_keep_the_committed_value` |
| `slow_sources.rs` | This project: a joiner voted without a shard | `one_flipped_bit_survives_a_rolling_restart_with_two_slow_sources` |
| `levels.rs` | This project: a level counted members that held a write without its shards | `no_level_of_a_home_counts_an_undecoded_write_of_an_earlier_segment`, `no_level_counts_a_spare_that_a_forced_level_skipped`, `no_swap_removes_the_holder_of_a_write_that_others_could_not_decode` |
| `copied_damage.rs` | This project: damage that a new member copied outlasted its repair | `successors_that_copied_a_corrupt_cell_serve_catch_up` |
| `large_arrays.rs` | This project: the repair queue overflowed. Runs without the oracle, which is too slow for 6,000 sectors. | `one_corrupt_member_loses_none_of_6000_acknowledged_writes` |
| `attach.rs` | This project: a dead or half-connected standby fenced the live signer | `an_attach_of_an_exited_signer_does_not_fence_the_owner`, `a_standby_without_a_read_quorum_does_not_fence_the_owner` |
| `leave.rs` | This project: planned work took members that the array needed | `members_that_all_ask_at_once_leave_only_down_to_the_margin`, `no_partition_lets_leaves_pass_the_margin` |
| `prefill.rs` | This project: a replacement cost a refill, and a partition that healed could cost the array | `a_handover_under_writes_takes_no_slot_down_and_decodes_nothing`, `a_partition_that_standbys_healed_and_three_crashes_lose_nothing` |
| `majority_seal/` | This project: 4 to 7 losses, exits that the host only claims, replayed orders, and crashes during the recovery | `six_hidden_members_do_not_serve_the_old_writer_and_exit_when_they_return`, `an_orphan_is_rolled_back_lost_or_kept_by_its_holder_count`, `the_proposer_and_a_joiner_may_exit_in_any_phase` |
| `retired_release.rs` | This project: the host takes over a retired build, which is out of scope. Expected to fail. | `a_new_signer_ignores_a_forged_record_with_the_first_min_release` |
| `returned_host.rs` | This project: a host returns, and does not know that a standby has healed its slot | `a_returned_hosts_enclave_replaces_only_a_member_that_its_host_saw_exit` |
| `repair_budget.rs` | This project: joiners under their host's repair budget | `a_joiner_keeps_to_its_limit_and_refills_once_its_host_is_silent` |

Several files have further variants of the listed tests.

`migration/` runs the real migration on 4+1 arrays. It crashes or pauses one at every message, with signers and a second migration in between, and runs 300 random schedules (`RAMVAULT_MIGRATION_SEEDS`).
An online migration is crashed or paused at every 23rd message while five callers spend, and has 300 random schedules of its own.
After every step it checks that a target ends its import only once the source has retired in its favor.

The simulated network delivers a message only within its array, as attested sessions do. The tests of `ramvault-channel` and
of real processes check the sessions themselves.
