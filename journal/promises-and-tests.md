# Each promise with its mechanism and tests

The manual's list merges these 36 into 24, with one test each. This is the list as it stood at `8f5e774b`, with the reason for each exception.

| | promise | mechanism | tests |
|---|---|---|---|
| 1 | An acknowledged write survives 3 enclaves per array that are down or restarting | A commit needs enough shards to decode without the 3 largest holders. Spares stay until every member has applied the write. | Sweep (durability), chaos (`NotLinearizable`), `a_write_that_laggards_missed_survives_the_loss_of_three_holders`, `acknowledged_write_survives_three_delayed_and_three_killed_members`, `data_survives_the_replacement_of_all_enclaves_three_at_a_time_under_load` |
| 2 | A read returns one whole write, also after a crash of the writer | Entries are provisional until they commit. A seal rolls each forward or back as a whole. The sector is authenticated after decoding. | Sweep (integrity), chaos (`CorruptContent`), `shards_of_a_failed_attempt_never_mix_with_a_retry_of_the_same_version`, `a_crash_during_a_refill_keeps_exactly_the_committed_prefix` |
| 3 | No read is older than the latest acknowledged write. Without proof of that, the array refuses | A read takes the highest version of 10 unsealed voters. A restarted enclave has a new key. A cached read waits for a confirmation. | Sweep (freshness), `old_cells_on_ten_members_do_not_roll_a_sector_back`, `zeroed_cells_are_not_read_as_never_written`, `thirteen_replaced_members_serve_nothing`, `blank_members_that_answer_first_cannot_deny_a_write`, `reads_refuse_with_the_cause_after_seven_simultaneous_losses`, `reads_refuse_with_the_cause_after_all_enclaves_restart_blank` |
| 4 | Tampered shards are detected, never returned, and rebuilt | A tag per cell, a counter per cell outside the table, a checksum and an AEAD tag per stripe, and repair by reads and the scrub | Sweep (integrity), `changed_shards_are_never_returned_and_are_repaired_on_read`, `scrub_repairs_changed_shards_without_a_signer`, `refill_copies_no_changed_shard`, `old_or_zeroed_cells_on_every_member_are_refused` |
| 5 | Of two signers, at most one commits an update of a version | An attach seals each array under a higher epoch. Within a signer, a lock per sector orders updates. | Sweep (fencing), chaos (`DoubleSpend`), `of_two_signers_that_read_the_same_counter_at_most_one_advances_it`, `of_two_conditional_writes_of_one_version_exactly_one_wins` |
| 6 | Orphaned writes are resolved without a signer, in bounded memory, and leave no deleted key | Members seal after 1 s of silence. They hold at most 2,048 provisional writes, and wipe what they roll back. | Sweep (bounds, progress), `members_resolve_orphans_without_a_successor`, `five_thousand_orphans_are_resolved_while_three_members_hang`, `signer_crashes_leave_memory_flat`, `rollback_leaves_no_shard_in_any_member` |
| 7 | A fenced signer gets no commit and no read for a call that it starts after its successor attached | Each result, and each write to another array, waits for a commit or a confirmation on the cache array | Chaos (`FencedSignerServed`), `a_paused_signer_with_a_frozen_clock_does_not_serve_its_cached_value`, `fenced_signer_gets_neither_a_commit_nor_a_read` |
| 8 | A batch commits on all its sectors or on none | It is one entry, and only committed lines are written back | Sweep (volume linearizability), chaos (`BalanceNotConserved`), `batch_commits_all_sectors_or_none` |
| 9 | After any error but `OutcomeUnknown`, the call had no effect. A later read settles an unknown outcome | A write is refused only before it is sent. Later calls on its sector are ordered behind it. | Sweep (volume linearizability), `excess_operations_are_refused_as_overloaded_without_effect`, `write_without_a_quorum_has_an_unknown_outcome`, `nothing_reveals_a_timed_out_write_until_it_commits` |
| 10 | Reads tell never written from discarded, and a sector's versions only grow | A discard is a versioned tombstone. A version begins with the signer's epoch. | Chaos (`NotLinearizable`), `single_sector_calls_persist_across_signers` |
| 11 | After `wait_erased`, no member holds an older shard and the signer no older copy | It waits for `stable` on the home and the cache array. Freed buffers are wiped. | Sweep (erasure), `wait_erased_leaves_no_shard_in_any_member`, `wait_erased_leaves_no_plaintext_in_the_signer`, their `_under_load` variants, `erasure_waits_for_a_member_that_missed_the_discard` |
| 12 | A restarted enclave refills before it votes or answers | A joiner counts in no quorum until it has every range | `a_half_refilled_member_neither_votes_nor_answers_reads`, `acks_of_members_that_restarted_in_turn_form_no_quorum`, `two_restarts_during_a_refill_lose_nothing` |
| 13 | With at most 3 slots down and a network that delivers, operations, seals and refills finish | Retransmission, catch-up from peers, and a standby for a silent slot | Sweep (progress), chaos (`NoProgress`), `standbys_end_a_pause_at_the_spare_limit`, `writes_pause_at_the_spare_limit_and_three_paused_members_keep_their_slots` |
| 14 | Dropped, replayed, reordered or altered frames cost only time | Each frame is authenticated and has a counter. Each message names its segment. | `cluster_serves_under_frame_faults_without_handshake_storms`, `damaged_frames_cost_no_handshake`, `old_read_replies_satisfy_no_later_read` |
| 15 | Clocks, addresses and clones cannot cause a wrong answer | No safety rule uses time or an address. Paxos gives a slot to one key. | Sweep (agreement), `a_clock_jump_does_not_confirm_a_fenced_writer`, `attach_finds_members_from_one_correct_address_per_array`, `two_clones_shown_to_different_halves_get_the_slot_once` |
| 16 | A wrong credential, a new array at an old address, and an unsigned or retired build are refused | The handshake checks the array id, the credential key and the release | `a_wrong_credential_is_refused_and_changes_nothing`, `a_new_volume_at_the_same_addresses_serves_no_old_credential`, `an_unsigned_enclave_binary_is_refused_and_changes_nothing`, `a_retired_build_is_refused_and_receives_no_shard` |
| 17 | Members, logs and metrics get no plaintext, and no file holds sector data | The signer encrypts before it encodes, and only it has the data key | `decryption_requires_the_same_key_array_sector_and_version`, `no_member_holds_plaintext_or_a_key_of_the_credential`, `no_file_holds_sector_data_and_only_the_credential_holds_its_keys`, `logs_are_json_and_neither_logs_nor_metrics_hold_a_secret` |
| 18 | Input never panics an enclave | Decoding is bounded, and refusals are typed | `a_malformed_frame_is_refused_and_changes_nothing`, `forged_messages_of_every_kind_panic_no_member_or_writer` and the other seeded fuzz checks |
| 19 | The loss of one failure domain loses no data | Placement puts at most 3 members of an array in a domain, and the voters refuse a fourth | `a_full_domain_gets_no_joiner_standby_or_successor`, `no_domain_host_or_enclave_exceeds_its_limit`, `a_domain_fails_and_its_restarted_hosts_resume_their_slots` |
| 20 | An upgrade or a move keeps the volume serving, and takes a slot down for at most 1 s whatever its size | It replaces one slot per array at a time, while all others are healthy. The successor fills first. | `a_handover_under_writes_takes_no_slot_down_and_decodes_nothing`, `an_upgrade_under_load_decodes_no_range_and_keeps_every_address`, `an_array_is_healthy_while_a_moved_slot_fills`, `an_upgrade_under_load_replaces_one_slot_per_array_at_a_time`, `a_retiring_host_gives_up_one_slot_per_array_at_a_time`. They use one source version; only `scripts/check-upgrade` runs two. |
| 21 | A command fences a connected signer only with `--force`, and `status` never does | Members report the owner's session | `only_force_fences_a_connected_signer` |
| 22 | `status` answers within 2 s, and a refusal within 10 s with nothing on standard output | Timeouts | `paused_enclaves_are_left_alone_and_status_still_answers`, `reads_refuse_with_the_cause_after_seven_simultaneous_losses`. No test asserts the times. |
| 23 | An answered NBD write is committed, and a failed read returns no data | The reply follows the commit | `standard_clients_verify_their_data_while_every_enclave_is_replaced`, `a_lost_array_gives_io_errors_and_no_data` |
| 24 | The signer can use vsock | One transport for all stream sockets | None: vsock is untested, because the test machines have no vsock loopback. `carries_messages_of_all_sizes_in_order_over_tcp_and_unix_sockets` covers the other two kinds. |
| 25 | A volume and its migrated copy never both serve, and the copy has every acknowledged write and tombstone | The target refuses signers from its creation until the reader of the copy has retired the source. A signer that migrates online retires it only with no open operation and no uncopied write | `online_and_offline_migrations_under_a_random_host_leave_one_serving_volume`, `the_offline_migration_finishes_an_online_one_that_crashed`, `a_timed_out_write_holds_the_cutover_back_and_is_copied`, `a_migration_continues_after_a_crash_at_any_message`, `of_two_migrations_to_different_targets_exactly_one_activates`, `a_migration_that_is_killed_in_each_step_under_a_hostile_host_never_lets_both_volumes_serve` |
| 26 | Planned work leaves each array able to lose its margin, whatever commands overlap | A voter leaves, or a blank successor replaces it, only by a seal whose promises show the margin. A filled successor replaces a silent voter at no cost. | `members_that_all_ask_at_once_leave_only_down_to_the_margin`, `a_successor_does_not_replace_a_voter_whose_leave_is_refused`, `only_one_of_two_drains_is_told_safe`, `a_host_that_learns_a_layout_late_does_not_cause_a_fourth_loss`, and the operations chaos |
| 27 | A host's crash, restart or upgrade loses no shard | Enclaves outlive it, and its successor adopts them through abstract sockets | `a_host_adopts_its_enclaves_however_it_ended`, `a_host_adopts_its_enclaves_without_its_files`, `a_restarted_daemon_keeps_its_enclaves` |
| 28 | `Volume::probe` never fences. Neither does a standby that has given up, or that misses an array of a connected signer | A probe only asks questions, and every attach starts with one. A request to attach expires after 3 s. | `a_probe_reports_the_owner_and_sends_nothing_else`, `a_standby_that_misses_a_home_fences_only_a_signer_that_has_exited`, `a_request_that_arrives_an_hour_late_has_expired` |
| 29 | A retired volume never serves again | The lifecycle is in each array's record, and no change leads out of `Retired` | `a_retirement_is_permanent_and_survives_the_replacement_of_every_member`, `the_owner_of_a_retired_array_cannot_activate_it` |
| 30 | A permanent loss is reported as `lost`, and a pause or a partition is not | It takes answers that show four slots blank, vacant or in a blocked refill. The signer needs them twice, with 4 voters or 10 slots of one segment. Silence counts for nothing. | `a_fourth_loss_is_permanent_in_every_tool_and_a_pause_is_not`, `a_partition_is_unavailable_and_not_lost`, `an_array_whose_joiners_cannot_finish_their_refill_is_lost` |
| 31 | `update_many` writes all its sectors or none, on current inputs, and releases its value only then | It locks every sector, waits for the kept ones to commit, and sends one entry through the cache array | Sweep (volume linearizability), `concurrent_transfers_into_one_wallet_conserve_the_balances`, `a_fenced_signer_gets_neither_the_value_nor_the_error`, `a_fenced_signer_commits_no_decision_that_rests_on_an_old_kept_sector` |
| 32 | A dead machine's slots regain their redundancy with no operator, within the domain limit, and a partition that heals costs no data | The layout reserves standbys like members. Their enclaves, and those of a host that returns, fill before a seal lists them. | `three_dead_hosts_and_then_a_fourth_heal_without_a_key`, `a_host_that_resumes_with_replaced_members_takes_its_slots_back`, `a_returned_hosts_enclave_replaces_only_a_member_that_its_host_saw_exit`, and the operations chaos |
| 33 | Callers get no error from an online migration: their handles, their versions and the order of their calls stay valid, and `wait_erased` covers the copy | A copy keeps its version. Calls wait during the cutover, and then pass to the new volume in order | `callers_get_no_error_from_an_online_migration`, `calls_reach_the_successor_in_order_during_a_hand_over`, `wait_erased_covers_the_copy_in_the_target`, `updates_continue_through_an_online_migration_under_a_hostile_host` |
| 34 | A scan returns the committed state at one instant of a signer that was not fenced, and fails no write | The snapshot waits for earlier commits and a confirmation. A write first gives the snapshot the old value | Sweep (snapshot), `totals_are_exact_during_transfers`, `a_fenced_signer_takes_no_snapshot`, `limits_fail_snapshots_and_no_write`, `a_write_proceeds_without_the_old_value_of_a_silent_or_damaged_home` |
| 35 | A restore in place never brings back an old value, whichever backups the host withholds or replays | A copy must have the version in the sector's header, read from 10 voters | Sweep (snapshot, freshness), `a_restore_stores_only_the_copy_of_the_last_write`, `a_write_during_an_offer_is_not_replaced_by_the_copy` |
| 36 | Any other restored sector refuses every call until it is accepted, and a restored volume serves only when it is whole | The mark is in the authenticated header. Only the attachment that wrote every sector can activate the volume | `a_restored_sector_refuses_every_call_until_it_is_accepted`, `a_migration_and_a_scan_keep_the_mark`, `no_version_proof_removes_the_mark`, `a_restore_that_is_interrupted_at_any_step_serves_nothing_or_one_whole_backup` |

Latency and throughput are measured, and no test asserts them.

## Exceptions

| promises | exception |
|---|---|
| 1, 13 | Besides a dead or refilling member, a slot is down while it is vacant, while a second enclave asks to join it, and while its member has a corrupt cell. |
| 13 | When spare memory runs out behind a silent or dead member, writes pause until it answers or is replaced. A read waits only for a write that was queued beyond the writer's window when the pause began. |
| 3, 4 | They hold against any change to stored cells, on any number of members. The rest of an enclave's memory needs the hardware's memory integrity. |
| 6, 11 | They cover the members of the current record. A replaced member that the host keeps alive keeps its ciphertext shards. |
| 13 | While more than 3 holders of a recent write are dead, silent or corrupt, the whole array may be unable to seal, until the silent ones answer or the dead ones are replaced. Only they can tell whether it was acknowledged. |
| 13 | Retries are up to 1 s apart, so a call can still end as `Unavailable` just after the faults stop: if its timeout is shorter, if the array's round trip exceeds 100 ms, or if a sixteenth of `max_open_operations` already waits for it. Only an answer shows that a fault has ended, and a refusal can wait neither without end nor in an unbounded queue. Repeat it. `wait_erased` needs every member, because a silent one may hold a shard. |
| 11 | A candidate that is cut off for over 3 s keeps its shards until it reaches a member again. `wait_erased` can be `Unavailable` for those 3 s. |
| 20 | A slot is down for a refill where its member is stopped first, which needs the margin. A host without memory for a second table cannot hold both enclaves, release 0.1.0 cannot fill before it joins, and a moved member that is cut off cannot hand over. |
| 20, 26 | A local cluster keeps no margin for a failure domain, because its only one holds every member. |
| 26 | Members of release 0.1.0 check no margin, and any of them can decide a record. Beside that release, only the command checks it, and `move --dead` rests on the operator's word. For an older member that stops first, the margin omits cells that became corrupt during the command and that the scrub has not reached, and cells whose scrub requests a host drops without ending a session. |
| 25 | Sectors that the operator gives up with `--discard-sectors` are lost in the copy, unless the source can read them. |
| 34 | A scan names each sector that it cannot return as lost, missing or erased. |
| 5, 36 | A restore into a new volume cannot retire the old one. A host that only hid that can make both serve. |
| 27 | Enclaves of 0.1.0, and those that its daemon started, exit with their host: they have no socket by which another could adopt them. A systemd unit without `KillMode=process` kills its whole cgroup, which an unprivileged process cannot leave. `demo`, `chaos` and `up --hostile` run their proxy in the host, so their enclaves end with it. |
| 28 | A record that a voter has already accepted can still be decided, because it may have been already. The check protects only a connected signer, because a cut-off one looks dead. The host can defeat it with a faked loss, or delay the expiry by stopping the members' clocks. |
| 29 | The members keep their ciphertext shards until `down`. A volume without a cache array is retired, and reported so, once every home is. |
| 30 | A hostile host can fake `lost`, so no command acts on it. An array whose members no host saw exit stays `unavailable`, also after reboots. So does one that is lost during a refill among members below protocol version 3, while silent members could have decoded all the missing ranges, or after one of the four slots' candidates has promised its swap. In the last two cases the array may still recover, and no node that answers can tell. |
| 31 | Its function can see values that never commit or are outdated, because a successor can attach at any time before the commit. Act only on the value that the call returns. |
| 32 | It needs 10 voters, because fewer shards cannot be decoded, and a free standby, because only a layout that an operator has signed gives a slot room in another domain. With three members silent, a corrupt cell needs `declare-dead`: no host can prove that their shards are gone. See the limits of healing. |
| 11, 33 | `wait_erased` does not cover a retired volume, or the target of a migration that has failed. Each keeps its ciphertext shards until `down`. |
| 33 | A call that waits in the cutover can reach its timeout, or find `max_open_operations` reached: neither volume may serve until the retirement's outcome is known. A target that is lost in that time stops the signer, because the retirement may still commit. |

The tests that read or change the memory of enclaves need root or `CAP_SYS_PTRACE`. Without it they print `SKIPPED` and pass, and only the simulator checks promise 4 and the members' part of 6 and 11. Nothing then searches the members for plaintext, or the files for shards.
